# Getting out of a full disk

On a full disk nothing could be deleted, since a delete is a write, and compaction freed nothing, since it writes before it frees. Random overwrites stopped on a disk
that was 80% full, because compaction waited for the log to reach 1.42 times its records. The one test filled the disk with another file and then removed that file, so the
store never had to free space itself. It also passed without running if it could not mount a tmpfs.

## The reserve

| Option | Why not, or why |
|---|---|
| Refuse commits below a threshold of free space | A log file or another replica on the same disk takes the rest |
| Keep the spare segment as the reserve | There is none until compaction has run, and none after it becomes a segment |
| A file that holds allocated space | Chosen. It is cut shorter when a write finds no space, and grown again first |

It has two parts, so that essential commits can't take what compaction needs. Two cases shaped the rest, both found by reasoning:

- Deletes that are spread evenly use up their part long before any segment is 5% garbage. So once half of that part is gone, any garbage is worth compacting.
- A replica must commit after a reboot before it can vote. So a store that opens with its reserve short lowers the floor a little.

A commit that finds no space waits for compaction, for up to 2 s. On a 4 MiB tmpfs that is 80% records, every key can now be overwritten three times at random with no refusal.
The cost of that in writes was not measured.

A mistake: the reserve's target rose with the newest segment, but the file grew only later. In between, the disk looked nearly full, and compaction sealed the newest segment
for nothing. The test that runs out of file descriptors noticed the early segment.

A second mistake showed only on two cores, where the test of overwrites failed in seven runs of eight. Compaction moved up to 256 KiB at once, whatever room its segment had left. The test's
segments grew to three times their limit, the reserve grew with the longest, and the disk was then really full. A move now ends about where the segment does.

That was not all of it. Overwrites scatter batches, so records share fewer signatures, and the same keys came to take 5 to 8% more. With the reserve, no segment was then 5% garbage. Once commits
have no room, 2% is now enough: that can move 50 bytes for each one freed, but the alternative is to refuse the write. The test had a fault too: it loaded keys until the
files took 80%, and with the summaries still unwritten that was up to a tenth too many.

## Dropping records

Dropped slots were only taken out of the index, so they returned after a restart, and freed nothing in segments that were over 80% live.

| Option | Why not, or why |
|---|---|
| Write a tombstone for each key | It needs space for each, on a disk that may be full |
| Rewrite summaries with holes | A summary that is rebuilt from its frames loses them, and so would an older record of the key in another segment |
| Log the rule, and apply it at every load | Chosen. A rule that is lifted goes on covering the positions before that point |

A slot can come back before the sweep has finished. A merge would then see a record that is about to go, and not fetch it. So reads hide a dropped slot or namespace at once, and
compaction never moves such a record past its rule. Generations are not in the index, so they are dropped only by the sweep, and their rule is never lowered.

Compacting every segment that has a dropped record would let a tiny namespace rewrite the whole log by rotating. The threshold of one part in 32 bounds that at 32 bytes moved for each one dropped.
Keys that are given to another group don't count while more is free than the log takes, unless `log_slack_percent` is 0. Otherwise a new group had every old store rewritten at once, to free a part in n+1 of it.

## A failed sync

After a failed `fdatasync`, Linux marks the pages clean. They still read back, and a second sync succeeds without writing them. The replica therefore counted its disk as lost, and one
ENOSPC on every member stopped a group for good.

Only the last frame is in doubt. The store now truncates it away and syncs that. If this works and the cause was a lack of space, the commit is refused like any other on a full disk. Otherwise the
replica exits, and the next open writes its last whole frame again before it trusts it. A summary's entries are synced before its trailer is written, so no open adopts entries that are only in the cache.

The tests inject errors with strace, which skips the call. They do not run on a device that really loses the pages.
