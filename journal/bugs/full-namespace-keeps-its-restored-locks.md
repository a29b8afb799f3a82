# A full namespace was never searched for restored locks

**Found by** an independent tester, a model. No release had it.

**How it showed.** After a restore, no gateway of a namespace that was at its quota, or on full disks, began [the search for restored locks](restored-lock-outlives-its-receipt.md). Nothing was logged.
If it stayed full for 30 days, each key with such a lock that no writer had read would give an error.

**Cause.** The search begins by creating the note that holds its lease, and a full namespace refuses a new record.

**Fix.** That note uses the overdraft, as the rest of a transaction's cleanup does. There is one for each recovery. The gateways' roster still needs room, since nothing is lost without it.

**Test.** `a_full_namespace_is_searched_for_restored_locks_too` failed four times of four before the fix. Its mutant is `full-namespace-keeps-restored-locks`.

Its first form passed without the fix. All of its transactions came from one client and shared a status record. If that lay in the restored group, its entries came back too, and an ordinary sweep ended the locks.
The older test had the same gap. Both now use twelve clients.
