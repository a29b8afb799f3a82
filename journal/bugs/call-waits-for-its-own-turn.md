# After a change of the map, a call waited for its own turn

**Found by** a benchmark of 0.4.0, in which calls took up to 2.8 s during a change. A gateway's timeout is 1.5 s.

**How it showed.** Recorded histories were laid beside the servers' logs. When a group was added, a quorum of it voted 0.35 to 0.55 s after the switch, and the map had settled by 1.1 s. Yet the slowest writes ended together, after 2.3 to 2.7 s.

**The cause.** A new map makes each call release its promise and prepare again. A client sends the release only to members whose answers count, and a member ignores it unless it votes on the key. Just then, neither may be so.
The new prepare then queued behind the call's own turn. A slow moment makes clients ask for long turns, so it waited the full 2 s.

**The fix.** A session's higher prepare leaves its own turn 250 ms, however the release was lost. That covers a new era too. The turn lapses as any other, so its promise still binds.
Ending it at once lost on paper, since the session's last write may still be waiting for its signature's check.

**The test** is `a_writer_does_not_wait_out_a_long_turn_of_its_own`, which failed before.

These are the longest operations of `bench/live-change`, in seconds. It ran at f = 3 with three mixed liars, 30,000 keys and 3,000 operations a second, in a debug build on four cores of a busy machine.
Its clients are the library's, and none of their calls failed. No gateway was run.

| Change | Before | After |
|---|---|---|
| Add a group | 2.47, 2.00, 2.79 | 0.53, 0.47, 0.71, 0.68, 0.64, 1.07, 0.44 |
| Replace a member | 0.35, 0.62, 1.00 | 0.43, 0.39, 0.32, 0.41, 0.78, 0.34, 0.33 |

**The cost** is one comparison for each prepare.

**What is left** is the new owners' merge, which grows with the rate of writes, and those 250 ms. Nothing bounds their sum, and higher loads were not tried.
Shorter waits for liars in that merge were not taken, since the whole merge was a small part of the pause.
