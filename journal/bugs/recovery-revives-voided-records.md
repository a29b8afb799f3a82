# Any recovery let a liar plant a record that an old rotation had voided

**Found by** an independent tester, a model, by reading. It is partly fixed, and was not shown on real processes.

**How it showed.** A release before 0.4.0 had rotated a thief out. After the upgrade another group was restored. A liar in the intact group then showed a record that the thief had signed in the old generation, and an update found it.

**The cause.** A restore can bring back saved records from before such a rotation. So once any recovery existed, every signature of the old generations counted again.

**The fix.** A client treats such a record like [a void signer's write](erased-charter-voids-saved-writes.md), which needs f+1 members. A saved record has that many honest holders.
Counting them again only in the restored group lost, since its slots can move to another.

**The cost.** A key with such a record on f members or fewer can wait for a silent member.

**What is left,** by reading. A member that merges before the recovery's era is complete can still copy the liar's record, and is then a second holder. It can't tell that record from the last copy of a saved one.

**The test** is `a_recovery_lets_no_liar_plant_a_record_that_an_old_rotation_has_voided`, which failed before the fix.
