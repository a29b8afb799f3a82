# A restored group could not take back slots that it had given away

**Found by** the simulator, in seed 10096869 with `--eras`, at f9761dba. The switch never ended. `status` called the whole old group `unverified`, so no `declare` could help.

**Cause.** Group 0 gave slots to group 1 and was then restored. When group 1 was drained, the ledgers that group 0 had for those slots carried that restore. A restore voids every horizon below its era, and group 1 had switched with such a horizon. So the newcomers could never take it, and a member counts only once the replica has its horizon.

The first guess was `shares_history`, which already allowed for such a restore. Its test had no horizon.

**Fix.** A newcomer counts a member whose horizon its own restore voids. Its merge ends only once its watermark has reached that horizon, as if it had taken it.

A newcomer with no such ledger ends in the same state, since its group's restore voids the horizon as soon as the slots are that group's. A liar gains no vote by showing a horizon that nobody checks: in a lookup, a horizon only keeps its own member from agreeing.

Two options lost, on paper. Taking the voided horizon would leave one member above its peers' floor, with no certificate to give them. Forgetting the restore would need a rule for when to enter it again.

**Tests.** `a_restored_newcomer_merges_from_a_group_whose_horizon_is_older_than_the_restore` and `a_restored_newcomers_watermark_backs_the_horizon_that_it_cannot_take`, each with a mutant. The seed passes on f9761dba with the first half of the fix.

**Cost.** In such a merge, a liar can make the newcomer's watermark wait for one that f+1 members have shown. An undecided key below that holds the merge up until the liar is declared.
