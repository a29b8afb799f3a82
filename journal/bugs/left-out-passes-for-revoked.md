# `rotate --disks-restored` forgot a revocation

**Found by** an independent tester, a model.

**How it showed.** A restore erased a revocation, and a second copy of the owner's file then rotated without the thief. The command exited with 0. A later `rotate --keep` with an old list let the thief write again.

**The cause.** The repeat passed over a revoked credential that the charter shut out anyway, so that it would not refill a crowded charter. The record was then overwritten.

**The fix.** [The repeat](../repeating-erased-charters.md) lists every known revocation again, unless the charter would pass the size at which a rotation forgets them. The command also takes those in `OWNER_FILE.issued`, which mends a record that was overwritten or lost.
Listing them all without a limit lost, since no rotation could then make room.

**The cost** is one more charter.

**The tests** are `a_revocation_is_repeated_though_another_copy_has_left_the_thief_out` and `the_list_of_credentials_repeats_a_revocation_whose_record_is_lost`. Both failed before the fix.
