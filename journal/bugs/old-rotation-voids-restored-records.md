# A restore dropped keys of its newest copy, if an old rotation came first

**Found by** an independent tester, a model, on real processes and with no liar.

**How it showed.** Disks were copied on 0.3.0, one later than the others, and that release then rotated. After the upgrade the group was restored by the manual.
The owner's command, or a gateway that was left running, gave the members the rotation before they had merged. The 20 saved keys that only the newest copy had then read as absent, and every command exited with 0.
Four intact copies of four ages asked for a salvage.

**The cause.** A rotation before 0.4.0 voids all older records. [They count again after a restore](recovery-revives-voided-records.md), but a replica knew of a restore only by its era, which begins after the merge.
So a record with one holder was an orphan, and counted as absent.

**The fix.** From the mark on, a merge judges such records as it does in the restore's era.

| Option | Why it lost |
|---|---|
| Do so on every copy that has yet to be released | A server that was only moved to another disk would take a thief's record from a liar |
| Refuse charters until the merge has ended | The owner must be able to go first |

**The cost.** A liar can give a marked server a record that the rotation had voided. That is the stated limit that a liar's disk counts as a later copy. Copies that were not marked gain nothing.

**The test** is `a_restore_keeps_a_record_of_its_newest_copy_that_an_erased_rotation_voided`.
