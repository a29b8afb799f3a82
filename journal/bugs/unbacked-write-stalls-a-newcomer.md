# A revoked writer's write stalled a newcomer while an old member merged

**Found by** the simulator, in [four seeds of 0.5.0's sweeps](../stalled-seeds.md#the-commonest-in-the-product-a-write-that-is-neither-copied-nor-passed) and in 771000177, which has no liar.

**How it showed.** One of three voters held an unfinished write of a revoked writer, which no other voter [backed](../unsettled-ballots.md). The fourth member was merging, and waited for the same key.
The newcomer fetched the write every 2 s and never stored it, so the change never ended for any namespace.

**Cause.** A member that does not vote counts as a backer, since it may have lost its copy. But a lookup heard such members only if there were too few voters, or no candidate at all.

**Fix.** A stalled merge also asks everyone if its only candidates lack backers.

**The fear** was that a liar could then plant more. It can't. The new path needs f+1 members that lie or don't vote. If those liars say that they are merging, at most 2f voters are left, and the old code asked everyone too.
The test shows both: without the fix, a holder that calls itself unproven got its write copied, and only an honest one did not.

**Tests.** `a_newcomer_copies_the_write_while_an_old_member_merges` failed before. Three more in `passes/unbacked.rs` guard the cases that must not copy. The mutants are `unbacked-write-asks-only-voters` and `merging-member-backs-a-write`.
Those five seeds fail only on older builds. Seed 1310018265 stalled in the same way on 299043c9, and passes there with the fix.

**Cost.** None until a merge has stalled.

**What stays.** The merge still waits if the fourth member is down, or is itself the one that merges. The write may have been saved on its holder, that member and a liar that hides it, or the holder may be planting it. The answers are the same.
`status` names the missing member, and `declare` ends the wait. The README used to advise connecting a writer, which does nothing once the old group has switched.

**Its kind.** `Lookup::judge` has two other filters on a current candidate. One that is not authentic is an orphan, and already asks everyone. One that may not be copied, since it is below the watermark, is excused.
