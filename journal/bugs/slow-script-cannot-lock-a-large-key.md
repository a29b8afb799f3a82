# A slow script starved on a large key that kept changing

**Found by** a developer and an independent tester, both models. None of 12 scripts that pushed over 256 KiB to a busy list succeeded, where 5 did on 0.4.0.

**The cause.** A slow script on one key needs a lock if the key changes during its run. Only a transaction has one, and that could write only 256 KiB, so the script kept trying without.

**The fix** removes that loop. A transaction that replaces an update may write a whole value, as a renewal's already could.

**Test.** `a_slow_script_that_writes_a_large_value_ends_although_its_key_keeps_changing` failed before. The tester's script passed once, with 12 of 12.

Loops of that test, then with a script of half a second, showed one more fault on starved cores. A worker's commands counted the limit of 5 s by the wall clock. They now count CPU time, as Lua does.

**Cost.** The lock holds the old and the new value, so up to 2 MiB, and the key's other writes wait for the run.
