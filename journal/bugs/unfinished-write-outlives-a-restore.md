# A dead gateway's write appeared after `restore --overwrite`

**Found by** an independent tester, a model.

**How it showed.** A gateway died when its `SET` of a new key had reached one server, which then paused. `restore --overwrite` exited with 0. Within the next seconds that server came back and another stopped, and the key existed.

**The cause.** The command outranks unfinished writes of the backup's keys and of those that its scan finds. No scan finds this one.

**The fix** is `admin/unfinished.rs`. Before its scan, the command waits until the watermarks of 2f+1 members of each group have reached the ceilings that those members first showed.
Waiting for one ballot from the command's clock lost, since writers' clocks may be ahead. So did the highest ceiling, which a liar could make endless.

**The cost** is up to about twelve seconds, if the namespace has just been written.

**What is left.** A watermark stands still during an override, and can on full disks. Those are just the times at which a restore is needed, so after 30 seconds the command says so and goes on.
`known_issue_an_unfinished_write_outlives_a_restore_while_the_watermark_is_stuck` shows the write appear after it has exited with 0.

**The test** is `an_overwriting_restore_outlasts_a_write_that_reached_one_server`.

The tester's script passed three times after the fix, as did its control.
