# Under a declaration, a merge copied a record that an old rotation had voided

**Found by** a reader, a model. It was what [an earlier fix](recovery-revives-voided-records.md) had left.

**How it showed.** A release before 0.4.0 had rotated a thief out, and another group had been restored since. A liar was declared faulty and came back. A member with an empty disk then copied the thief's record from it, and became its second holder.

**The cause.** `stays_void` took any override for a recovery. But a declaration gives up no disk, so it can't have undone the rotation.

**The fix.** Only a restore, a salvage or the leftovers that a salvage takes in count. There a liar's disk still counts as a copy, unless f+1 watermarks have passed the record.

**A wrong guess.** My first test declared a silent member beside the liar, and failed with the fix too. That is two faults at f = 1, which `declare` has the operator deny.

**The test** is `no_declaration_lets_a_merge_copy_a_record_that_an_old_rotation_has_voided`, on whole replicas in virtual time. The mutant is `declaration-revives-a-liars-record`. It costs nothing.
