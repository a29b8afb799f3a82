# A copy filled the disk of a member that was rebuilding

**Found by** a developer, a model, in a reading of [the same fault in the index](switch-without-room.md#a-rebuild-beside-a-copy-that-waits). A schedule then showed it.

**How it showed.** A member lost its disk while its group was copying another group's slots. It fetched its own keys and the gained ones side by side. The gained ones took the free space, its own outgrew the reserve, and it never voted.

**Cause.** A copy may use any free space, and an empty disk is all free space.

**Fix.** While the change is copying, a member whose disk is lost follows nobody for the slots that it gains. It begins once it votes. That replaces the index's special case, by which such a copy stopped at an eighth and could report `lacks_room` in error.

Refusing the copy's writes would have been a smaller edit. But the member would fetch them in vain, and report a lack of room.

**Test.** `a_copy_leaves_a_member_that_rebuilds_the_disk_for_its_own_keys` failed before. The mutant is `copy-takes-a-rebuilds-room`. The index's test on real processes is unchanged.

**Cost.** That member's copy begins later, and its rebuild no longer shares its time with the copy.

**Its kind.** In a switch the gained keys are needed as much as its own, and the change can't be abandoned. A member that only reboots keeps its own keys. It can have missed more than its reserve holds, which is a known issue with or without a change.
