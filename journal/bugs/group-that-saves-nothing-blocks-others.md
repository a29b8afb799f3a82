# A group that served reads but saved nothing blocked the keys of other groups

**Found by** two independent testers, both models, from a lead in the list of bugs.

**How it showed.** Two disks of one group hung in `fsync`, or two of its servers refused writes. Its payers kept trying to pay a merchant in another group. All 37 payments that used only the healthy group failed,
and so did every `INCR` of the merchant. Pausing the two servers, which is the worse fault, harmed nobody.

**Cause.** A transaction keeps away from a group that is silent, and any answer counted as a sign of life. So did the get by which a waiting member tested the group. Each payer then locked the merchant for a whole timeout.

**Fix.** A client notes separately since when its writes to a group have waited with none saved. That counts for the keys that a member locks, and for the choice of a status record. A member that waits
tests the group by writing one of its status records as it is. Transactions that only read from such a group go on.

The first version took any update that ended well for a sign of life. But a cleanup that finds no lock needs no disk, and the hung disks still failed all 37. Now only a certificate counts, once a write has failed.

**Rejected.** Testing the group with a settle of the member's own key would change that key's version, and so fail its watchers.

**What stays.** A transaction whose commit is under way in a group when that stalls keeps its locks until the group is back. Nobody can know its decision sooner.

**Test.** `a_group_that_serves_only_reads_fails_only_the_transactions_that_write_to_it`. On real processes, 0 of 891 and 0 of 1,095 healthy payments now fail.

## Cost

A member that has waited for a group makes one update in place of one get. Nothing changes while every group answers.
