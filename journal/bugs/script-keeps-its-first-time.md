# A script that ran again kept the time of its first run

**Found by** an independent tester, a model, in 0.4.0 too. A bid that checks `TIME` was confirmed after its auction had closed, 9 times in 3,564. It took an undeclared key, and no fault.

**The cause.** A key's name may come from the time, and each new time would then name another. So the time was frozen for all later runs, though those saw newer contents. A run that waited out a deadline had the same fault.

**The fix.** Each run gets a new time. The earlier time serves only if the new one again needs other keys or another wait, and every key holds what the earlier run took it to hold.
Comparing contents alone lost: the first run takes a missing key for absent, and so is a list that the close has deleted.

**Test.** `a_script_that_runs_again_for_an_undeclared_key_gets_a_new_time` failed before. Its mutant is `script-keeps-an-old-time`. The tester's script passed once, with 1,565 bids.

**Cost.** A script that names keys by the microsecond runs twice a round, and can time out if its other keys keep changing.

**Later.** The earlier time [was still wrong](equal-values-keep-a-scripts-time.md), and no run [goes back](../script-time.md) any more.
