# A dead gateway's write appeared after `restore --overwrite`

**Found by** an independent tester, a model.

**How it showed.** A gateway died when its `SET` of a new key had reached one server, which then paused. `restore --overwrite` exited with 0. Within the next seconds that server came back and another stopped, and the key existed.

**The cause.** The command outranks unfinished writes of the backup's keys and of those that its scan finds. No scan finds this one.

**The first fix** waited until the watermarks of 2f+1 members of each group had reached the ceilings that those members first showed.
Waiting for one ballot from the command's clock lost, since writers' clocks may be ahead. So did the highest ceiling, which a liar could make endless. It had two faults.

- A watermark stands still during an override, and can on full disks. After 30 seconds the command said so, went on, and exited with 0.
- A watermark does not end a write, as [another bug](kept-value-leaves-an-unknown-put.md#a-watermark-ended-the-doubt-too-soon) showed. With the write's holder back, one liar and one slow member, a settle adopted the write after a successful restore.

**The fix** is `admin/unfinished.rs`. No member agrees with a write that it lacks below its horizon. So the command asks for a horizon at those ceilings with `Request::Hurry`, and waits until 2f+1 members show it.
Replicas treat that ballot like a new era's first. It makes nothing ripe, so it drops nothing. A replica takes only a ballot that its watermark has reached, and one at a time, so no writer can put off a revocation with it.

Until that horizon holds, a connected writer can repeat the write, and die too. So a second horizon follows, as after a revocation. It costs nothing if nobody has written meanwhile.
A write that is repeated and left unfinished once more counts as one that was made during the restore.

If the watermark is stuck, the command still restores the keys, since those are just the times at which a restore is needed. It then tries again, and exits with 3 if that fails too.

| Option that lost | Why |
|---|---|
| The watermarks of all members | No restore could succeed with a server down |
| A new era | Only the owner or the operator can sign one |
| Listing the undecided keys, and settling them | A silent member or a liar hides its own |
| Waiting until no ceiling moves | Idle gateways renew their roster every 20 s |

**The cost** is about twelve seconds for each horizon if the namespace has just been written, and five more while a member is silent. That member compares every key of the namespace when it returns. A stuck watermark costs 80 s.

**The tests** are in `crates/quorate/tests/bulk/unfinished.rs`. `no_liar_brings_back_an_unfinished_write_after_an_overwriting_restore` and `an_overwriting_restore_does_not_succeed_while_the_watermark_is_stuck` failed under the first fix.
Those of the replica's part are in `hostile/hurries.rs`. They found that a first form ignored a credential which had never written.

The tester's script failed on 0.4.0, and passed three times after each fix, as did its control.
The simulator sends no such request. With a trial build whose replicas hurried every watermark, 400 new seeds passed, and so did 200 with `--eras`.
