# A switch during an unfinished restore never ended

**Found by** the simulator, in seed 445 with `--eras`, at 794b7367. A group was restored, and a change of the map that replaced two of its four members switched before the restore's era was complete.

**Cause.** A restored member shows its final tops as accepted until its watermark enters the new era, and after a switch it never does. The accepts of members that stay count as copies.
So the newcomers saw only two accepts of a write that all four held, and copied it as undecided. The write was below the restore's floor, which is the group's horizon, and a newcomer waits until its watermark has reached that.
Only a writer could have decided the key, and a writer needed a newcomer's vote.

**Fix.** If the horizon is still a restore's floor and the merge has stalled, it is enough that only the newcomer's own copies hold its watermark back. That was [already so](merge-waits-for-an-endorsement.md) while too few of the old group vote.
The newcomer must still have merged from 2f+1 voters. Its watermark does not rise, and the copy stays undecided until a writer decides it in the new group.

| Option that lost | Why |
|---|---|
| Count the accepts of staying members | Accepts in two groups make a quorum of neither |
| Take a top below the floor as final | A restore voids the certificates behind older horizons, and this would have been a new rule for deciding |
| Stop waiting only once every member has answered | A dead leaver or a silent liar would keep the stall |
| Never wait for the horizon | An absent key can't be read under a horizon that too few watermarks have reached. Without a restore, the wait needs no writer |

The first guess was a liar's ceiling that could not be verified, since `status` said that both newcomers waited for the liar. They needed nothing from it.

**Test.** `a_newcomer_waits_for_no_writer_in_a_group_that_switched_during_its_restore` fails without the fix. It also shows that the wait stays once the restore is complete, which the mutant `newcomer-never-backs-a-horizon` breaks.

**Cost.** Such a switch pauses for up to twice the setting `lateness`. Other merges are unchanged.
