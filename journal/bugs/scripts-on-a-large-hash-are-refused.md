# A script on one large hash was refused as too large a transaction

**Found by** an independent tester, a model, before a release. Beside others' `SINTERCARD`s, up to 6% of the calls of a one-line script on a 380 KB hash got `NOTAPPLIED`.

**The cause.** With a low bucket, any command on over 256 KiB made a script slow. A slow script whose key changed meanwhile became a transaction, which may write only 256 KiB.

**The fix.** The size of an update's one value no longer makes its script slow. And a slow script that writes more than a transaction may is run again between updates, until one counts or its timeout passes.

**A wrong guess** was that the first half would do. The tester's script still got 49 refusals in 4,359 calls, probably because one slow run marks the script as slow for all callers.

**The tests** are `a_cheap_script_on_a_large_hash_stays_an_update_beside_slow_commands` and `slow_scripts_that_race_on_a_large_hash_each_count_once`. Both failed before the fix. The tester's script passed three times, and its control once.

**The cost.** Such a script has no lock. If its key never rests, it uses a worker until its timeout, where it was refused at once.
