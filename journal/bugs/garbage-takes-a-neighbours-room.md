# Garbage took the room that was kept for neighbours

**Found by** two independent testers, both models, in the [fix of shares](garbage-counts-against-a-share.md).

| How it showed | Cause | Fix |
|---|---|---|
| A namespace filled its share, and overwrote 1.7% of its keys. The next never met its share, and a third saved no key | All garbage counted as free, but compaction leaves a segment that has so little | Only the garbage of segments that have 5% counts, which compaction takes before the disk is full. None counts while compaction is stuck |
| While a namespace overwrote at its share, half or more of a neighbour's new keys were refused | Overwrites ran on into the reserve | On a shared disk, a batch waits while it would leave less free than an eighth of the reserve, a seventh of what its namespace holds, and half of what compaction can give. Repair waits at half of that |
| The same | Compaction wrote its moved records into the last free space, and took its own part of the reserve only at zero | On a nearly full disk it pays from that part after each move, and the spare makes way |

Deletes, identity writes and merges never wait. A write waits only for garbage that the store reports, and only while so little is free that compaction is at work. After 2 s it is refused as overloaded.
To the protocol a waiting batch is a slow message, since it is judged only when it is staged. It keeps its charge against the budget for staged bytes.

Each run had four replicas on disks of 128 MiB, on three busy cores. For 20 s a namespace at its share overwrote values of 30 KB in pipelines of 100, and a neighbour created small keys.

| Design | Overwrites saved | The neighbour's keys refused |
|---|---|---|
| Before | 20,100, 14,600 and 8,300 | 49%, 54% and 92% |
| Refuse at once as overloaded, beside the first two of those | 7,100 and 5,003, with 97 more unknown | None |
| Wait in the replica, twice, beside the third | 6,200 and 6,300 | None |

Refusing needed no queue, but clients paused for up to a second while compaction idled. Compacting thinner garbage was not built: each overwrite on a full disk could then rewrite a whole segment.

**The cost.** Overwrites at a share lost a quarter of their rate in those runs. A share can be up to 5% of the log smaller. Each batch on a shared disk costs one more look at the store's space.
A hostile writer can still take the room with identity writes, which is part of K34.

**Tests.** `only_garbage_that_compaction_would_take_is_reported`, `overwrites_that_outrun_compaction_wait_and_leave_a_neighbour_room` and `compaction_on_a_nearly_full_disk_leaves_the_free_space_to_commits` all failed before.
The mutant is `writes-wait-for-no-garbage`. In the first tester's script the third namespace now saves 97 keys, and 94 in its control.
