# Replicas whose reserve was spent did not vote after a reboot

`reads_go_on_with_most_disks_full_and_after_a_reboot` failed in 2 of 257 runs on overloaded cores. Two of four replicas have 32 MiB disks, which bursts of 20 puts fill. Another program then takes all free space.
After the reboot both stayed `Unproven`, so the group had no quorum. Their merges had taken the reserve down to its last sixteenth, and still lacked records.

## Cause

Such a disk holds about 224 of these records, and its reserve 37 more. So the burst that ends at 240 fits, and another does not, once the other program has anything. The failed run's logs had 257 and 244 records.

A nearly full disk stages only a quarter of its reserve at once, and refused the rest of a burst as `Overloaded`. A writer that has its quorum sends nothing again, and repair is slow to begin. So the member fell behind,
and the space that it needed for the missing records looked free. It gave no warning, and a writer needs f+1 warnings to stop. So one more burst was signed.

The kept run does not show that burst, so this is inferred from its files' sizes and from the counts below.

## Fix

A batch that is past the pace waits, in the queue of those that wait for compaction. It is refused only after 2 s. The bound on what is staged at once is the same, and the waiting batches count against the write budget.

| On overloaded cores | Runs | Puts saved of the burst from 220 to 240 | Runs with a further burst |
|---|---|---|---|
| Before | 96 | 7 to 20. Over 13 in 23 runs | 1 |
| After | 160 | 6 to 13 | 0 |

| Other option | Why not |
|---|---|
| Warn writers while some megabytes are still free | It only moves the threshold, since nothing bounded how far a member fell behind |
| Count refused writes as taken space | It needs a record of each, until repair has fetched it |
| Let a merge take compaction's part of the reserve | Deletes could then free nothing |

## What is left

A full member can still lack more than its reserve holds. It may have been down or very slow, the others may have gone on while at most f were full, or one burst may be larger than the reserve.
Its merge then waits for space, [as it must](spent-overdraft-stops-reads-and-merges.md#merges-beside-a-hostile-writer). Its status said that it needed more voting peers, and now says that it needs room, which `a_merge_that_waits_for_room_blames_no_peer` tests.

## Tests

In [peers.rs](../../crates/quorate-member/tests/hostile/space/peers.rs), `a_tight_disk_takes_a_burst_piece_by_piece_and_so_merges_once_it_is_full` stalled without the fix.
`known_issue_a_full_member_that_lacks_more_than_its_reserve_holds_does_not_merge` shows what is left.
