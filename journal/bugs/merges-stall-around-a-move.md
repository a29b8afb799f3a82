# Merges stalled around a change of the map

The simulator found each of these once. 0.4.0 has them. The tests are in `tests/register/passes/stalls.rs`. Their earlier forms were marked as expected to fail.

| Case | Cause | Fix | Test |
|---|---|---|---|
| Slots left a restored group before its era was complete, and a new owner then lost its disk | The restore's certificate names the old group. The lost disk knew of no restore, so no peer shared its history | A merge enters a restore that f+1 peers show with one floor, once it knows the era | `a_lost_disk_merges_slots_whose_restore_was_unfinished_when_they_moved` |
| A newcomer that had voted in the new group forgot that it had merged | It went back to the old group, whose minimum ballots were below its own watermark, so no answer counted | If 2f+1 old voters have ceilings below its watermark, it merges from the new group alone, as a member that stays does. A lost disk's horizon will do too | `a_newcomer_that_has_got_past_the_old_group_needs_no_more_from_it` |

In the second case, such a watermark or horizon took 2f+1 voters of the new group, so f+1 honest ones have all that the old group had. A newcomer that votes makes no second merge, and so never skips the first.

Rejected on paper: letting the old group's answers count whatever their minimum ballots. Its "absent" could then replace a write of the new group.

The cost is one look at each merging namespace a second.
