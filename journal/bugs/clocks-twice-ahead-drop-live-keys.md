# Liars and one fast clock dropped live keys under a horizon from the future

**Found by** the author of [the earlier fix](clock-that-was-ahead-drops-live-keys.md), a model, who left it open.

## How it showed

A writer and 2f+1 servers are ahead for a moment, and are put right. Keys with lifetimes are saved. Later one machine with a server and a gateway is ahead, and f liars confirm its time.
That makes f+1 reports, so every member drops those keys, even the members whose clocks are right. The manual promises that f liars and one wrong clock expire no key early.

## Cause

A horizon's clock was the only test that took 2f+1 members, and it never falls. Once it was in the future, only the test of f+1 present clocks was left.

## Fix

A replica drops by the time that 2f+1 members report now. The second event then needs all that the first did, and nothing is left of the first that could help it.

The earlier fix had turned this count down, because a liar can now have one member drop a key that two others keep, if one of those has a slow clock. The author looked for a rule that is safe and also makes all honest members drop together.

| Option | Why not |
|---|---|
| A member reports a time once it has seen 2f+1 clocks there, and f+1 such reports drop | The liar splits the members at the last step, however many steps there are |
| Members repeat what f+1 others report, as in Bracha's broadcast | A time from the future keeps itself alive |
| Store the time that 2f+1 once confirmed, and cut it to the member's own clock | One machine that is never put right keeps it, and with the liars it drops keys that were written later |
| Trust a certificate's clock at the moment when it is first seen | A liar holds the certificate back until a member's clock is ahead. It can even make one from endorsements of different days |

So the split stays, and is harmless to answers. The key is dead on both sides. Of 2f+1 honest members that are up to date, f+1 either hold its last write or lack it, and their watermarks make that side current for the rest.
The split ends when the slow clock reaches the key's discard time. Until then, a member whose watermark is below a hurried era can be held up by such a key, if the liars stay silent.

## Cost

- Drops that a horizon has already allowed now pause while more than f members are silent or slow. New horizons always did.
- A rebuilt member reports no time until a writer has signed one, and counts as slow until then.

## Tests

`no_2f_members_drop_a_key_under_a_horizon_from_the_future` failed before the fix. Its mutant is `one-honest-member-gives-the-time`.

`a_member_whose_clock_is_slow_drops_a_key_on_the_word_of_three_peers` used to demand a drop on the word of two, which is this bug. Two of the bench's scripted peers now confirm any time, where one did, so that the older tests still turn on the member's own clock.

On real processes, the earlier tester's script was changed to put two servers and a gateway ahead the second time. All 20 live keys were lost before the fix, and none in three runs after it. Its control passed.

The simulator passed seeds 0 to 2,599. Of 1,200 with `--eras`, two ran out of time, and neither for a drop. One was a merge that stalled in a switch. In the other the simulated owner slept between the keys of a rotation, whose calls took 5 s in all.
