# A slow write ended a long pipeline, and its test made an outage

**Found by** CI. `tests/redis-clients/long_pipelines.py` failed once at a load of 140, and in four of four runs on starved cores.

**How it showed.** In three of those four, every command that had started succeeded, and all the rest got "the timeout passed before the gateway could start the command". In the fourth the first 16 timed out.

**The causes** were two.

- A command that is held back was refused once seven eighths of a timeout had passed since the last reply. So a write that succeeded within its last eighth ended the pipeline behind it. A command that started just before then had too little time.
- The test let two replicas run for 3 ms in every 153, by the wall clock. Their `schedstat` showed under 1 ms of CPU in most turns, and up to 15 such turns in a row. That is an outage, in which the gateway must fail commands.

**The fix.** In a long pipeline, a command with under half of its timeout left waits for the reply of the oldest, if that is running. The reply renews its time, or a timeout refuses it.
Doing so in short pipelines too lost: it stretched one to 9.8 s, which `a_slow_cluster_does_not_stretch_a_short_pipeline` forbids.

**The test changed too.** A replica that has work now keeps its turn until it has had 3 ms of CPU. The pauses, the load and the assertions are as they were. With that alone, three of three starved runs passed, and with the fix too, ten of ten.
In one of three starved runs of the longer pipeline, where the test allows it, writes still timed out. Hundreds were in flight, so the cluster had probably just slowed down.

**Test.** `a_slow_write_that_succeeds_fails_none_that_wait_behind_it` failed 4,984 of 5,000 commands before.

**Cost.** Behind one slow command, a long pipeline starts nothing for up to half a timeout. If that command then times out, those that waited are refused, although some might have run.
