# A change copied for ever from a restored group

**Found by** an independent tester, a model, in 0.4.0.

**How it showed.** While a new group was copying, the old one was restored from before a rotation, and nobody ran `cluster restore`. `cluster apply` printed an estimate that only grew.

**Cause.** The copy can't end before the restore has. But the estimate was the average speed since the lag's peak, so it outlived all progress, and `apply` gives no advice about a server that has an estimate.

**Fix.** A lag that has not fallen for ten seconds gives no estimate. `apply` names a group that [runs on copies](erased-era-outranks-later-writes.md#marked-copies), with the command that releases it. Unmarked snapshots don't show, so its advice for any stalled copy names that command too.
`cluster restore` also takes a group that is being removed, and no switch begins while the servers that gain keys still count as copies. It costs nothing.

**Test.** `a_change_says_that_it_waits_for_a_restore_and_goes_on_after_it` failed before.
The tester's script waits for the copies to vote, which they no longer do. With `cluster restore` added after the advice, it passed once on copied files and once on snapshots.
