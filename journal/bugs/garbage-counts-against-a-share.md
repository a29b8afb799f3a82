# Garbage counted against a namespace's share

**Found by** an independent tester, a model, in the unreleased [shares](one-tenant-stops-the-others.md).

**How it showed.** A namespace with 70% of a disk overwrote its keys once, and could then create no key. Its overwrites could make an idle neighbour full too. At its share, a namespace deleted 715 keys and could then save 75.
After a burst to the share, overwrites stopped every transaction.

**The cause.** The share and its overdraft were measured against the file system's free space. But the store compacts only when the log is about 1.4 times its current records, or when the disk is nearly full, which the share kept it from becoming.

**The fix.** The store reports its garbage: the superseded part of each segment, and the spare file. The share and its overdraft count that as free. Whether a write fits on the disk is still judged by the real free space.

| Option | Why not |
|---|---|
| Compact when a namespace is at its share | The store would have to know of shares, would rewrite far more, and writes would be refused until it had |
| The disk's size less the namespaces' usage | Other programs may use the disk, and a record's size is not the bytes that it takes |
| Count all but current records as garbage | Checkpoints can be an eighth of a log, and compaction writes them again, so a share might never be reached |
| Undo shares | One tenant could again stop all others |

**The cost.** A count visits every segment. It runs at each step of upkeep, and when the free space has changed by an eighth of a segment. It is an estimate, good to about a segment.

**What it left.** Garbage could fill the part that is kept for neighbours. [A later fix](garbage-takes-a-neighbours-room.md) ended that.

**Tests.** `garbage_takes_nothing_from_a_share_or_from_its_overdraft`, and `deletes_give_a_namespace_at_its_share_room_again` on real processes. The mutant is `garbage-counts-against-a-share`.
Both failed without the fix. The tester's four scripts then passed three times each, and their controls once. After 715 deletes, 725 new keys fitted.
