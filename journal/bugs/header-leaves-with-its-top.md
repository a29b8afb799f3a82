# A preempted update ended as unknown, though its rivals' writes were recent

**Found by** the simulator, in seed 9333123 of [an earlier sweep](../stalled-seeds.md), and by the schedule of the known issue "Lost before a move".

**Cause.** A preempted call follows the headers of its rivals' writes. A replica kept a header when a write replaced a top in its table. But a final top leaves the table once the minimum ballot has passed it, and its header was then never kept.
A merging replica's minimum is its ceiling, so future owners kept no header at all. The old guess was that they would have to fetch headers from the old group.

**Fix.** A header is also kept when its top leaves the table, if its batch is still in memory.

**What stays.** New owners lack the headers of writes that they never got in a batch, such as those of the last moment before a switch. A call that lost to those still ends as unknown.
It would have to ask the old owners, who refuse the key by then and may have retired. That was not tried.

**Tests.** The schedule `update-outlives-its-rivals` fails without the fix. `an_update_that_lost_before_a_move_learns_so` was an expected failure.
`known_issue_an_update_whose_rivals_the_new_owners_missed_does_not_learn_that_it_lost` shows the rest.

**Cost.** A merging replica now keeps headers, within the same bound as a voter. A voter with a large table [keeps such a top until its batch has expired](../batches-on-the-replica.md#a-wrong-guess).
