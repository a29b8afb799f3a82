# Any recovery let a liar plant a record that an old rotation had voided

**Found by** an independent tester, a model, by reading. It was not shown on real processes.

**How it showed.** A release before 0.4.0 had rotated a thief out. After the upgrade another group was restored. A liar in the intact group then showed a record that the thief had signed in the old generation, and an update found it.

**The cause.** A restore can bring back saved records from before such a rotation. So once any recovery existed, every signature of the old generations counted again.

**The fix.** A client treats such a record like [a void signer's write](erased-charter-voids-saved-writes.md), which needs f+1 members. A saved record has that many honest holders.
Counting them again only in the restored group lost, since its slots can move to another.

**The cost.** A key with such a record on f members or fewer can wait for a silent member.

**The test** is `a_recovery_lets_no_liar_plant_a_record_that_an_old_rotation_has_voided`, which failed before the fix.

**Merges had it too.** A member with an empty disk copied the liar's record before the recovery's era was complete, and was then a second holder. `a_recovery_lets_no_merge_copy_a_record_that_an_old_rotation_has_voided` reproduced that.
A merge now counts such a signature only if its own slots have been restored, or under an override. We had thought that moves rule this out, but a ledger follows the restore of the group that it merges from.
This costs nothing, since an intact group now treats the record as it does with no recovery.

**So had the restored group itself,** until 0.5.0. There one copy may be the only one that has a saved record, so a merge took any. A member with no copy thus took a liar's, although the copies were from long after the rotation.
The record now stays void if the watermarks of f+1 members have passed it without it, since an honest one of those has all that was ever saved there. `no_merge_in_a_restored_group_copies_a_record_that_was_void_on_the_copies` failed before.

With fewer such copies, no watermark shows that the rotation was finished. That includes copies that a release before 0.4.0 made. It is the stated limit that a liar's disk counts as a copy.
