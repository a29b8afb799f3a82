# A replica whose last sync failed exited with 0

It was seen once in a chaos run, and an independent tester, a model, then showed it with strace.

The sync is that of the mark which says where the log ends. The store wrote the mark as it was dropped, and so had nobody to give the error to. No
data was at risk, since a mark that stays behind only notices less. But the operator was not told that the disk was failing.

The replica now closes its writer by a call that returns the error, and exits with it. The mark that is set with each new segment still ignores a
failure, since the commit that follows syncs the same disk, and reports its own.

The test is `system_calls::last_sync` in `crates/quorate/tests/commands`. The fix costs nothing.
