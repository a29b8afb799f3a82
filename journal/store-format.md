# Segments that say whose they are

A replica was stopped, and one of its sealed segments was replaced by a peer's file of the same number. It voted at once, and with one liar a get
returned an older value. A checkpoint listed older segments only by number and length, and the length was not even compared if the summary was sound.
Two files with one number were both loaded.

Every test of damage had changed or removed bytes, which checksums catch. None had supplied a file that was sound in itself.

## What is checked

| A file is | What shows it | Result |
|---|---|---|
| Another store's | The identity in its name, which also seeds its checksums | Refused |
| From a copy of this store that ran elsewhere | Its salt is not the one in the newest checkpoint | Refused |
| The segment in which that copy diverged | It has the same name, and can have the same length. The checkpoint lists the sum of its frames' checksums | Damaged |
| A retired segment, put back | The checkpoint lists the few whose removal may be unfinished, and it is not one | Refused |
| An earlier copy of the newest segment | The format file records the log's end at each new segment and clean stop | Damaged |

An identity alone would have covered only the first row. Refusing is preferred to counting the disk as lost, since removing the file then costs
nothing, while a group that loses every disk stops. The mark in the format file replaced the empty frame that used to end a closed log.

## A wrong first version

The first error named one file, and said to move it out. With a peer's whole directory copied in there are two format files, and it named the first in
order. Half of the time that was the store's own. Following the advice then led on to every one of its segments. No test had followed the advice.

The identity now starts with four bytes of the server's key, and a file is called foreign only when that, or a checkpoint, decides it. Otherwise the error says
that it can't tell. The key never refuses a store by itself, since one upgrade under a wrong key would then lock the right one out for good.

## Old segments

| Option | Why not, or why |
|---|---|
| Rewrite every segment at the first open | It writes the whole log, and needs free space |
| Write new summaries in files of their own | A new kind of file that can go missing or stray, and both summaries take space |
| Write the new summary over the old | Chosen. A summary could always be rebuilt from its frames, so a crash needs no new handling |

The format file is renamed first, so the released build refuses a store before any segment has changed. The first new checkpoint lists the old segments with
their salts and sums, and from then on they are checked like new ones.

Before that, they have no identity. Two test stores with equal records had segments of exactly equal lengths, so lengths are not enough. But each checkpoint holds
every note, and the notes differ between replicas. So a segment's notes, replayed, must equal those that its successor begins with.

That left a gap, which was at first written off as a limit of the format: a segment whose two neighbours are retired has nothing to be compared with. It
is no limit. Every checkpoint holds the replica's identity note, which starts with its public key, and a store's first segment sets it in its first commit.
The first open now compares that key with the newest segment's. This also closes a second gap: a peer's old segment that already had a new summary skipped the
check of the notes. Fixtures from the released build, with equal lengths and both neighbours retired, opened as whole before the change.

What remains is a segment from the same server's other store (a wiped disk, or a copy that ran elsewhere) with the same number and length. The key is the same,
and the incarnation can't decide, since a salvage resets its lineage. Counting every lone segment as damage would stop a group whose members all upgrade. Such a replica [now merges](bugs/upgrade-takes-a-stray-segment.md).

Old segments were first left to ordinary compaction. An upgrade in the middle of a rotation then kept some for ever: records that the released build had already
carried to the new generation stay current, and a log within its budget compacts nothing. One such segment had 48 of those among 3,268 entries. Now every old segment
is worth compacting, emptiest first and at the usual pace. That writes the log once, in the background. It waits for the first commit, so that a store which is only
opened is not rewritten.

Hashing all frames again has one trap. A store that was once salvaged still has the bad block, and only its summary says that it no longer counts. So the old summary
decides which records are needed. A fixture that the released build salvaged tests this.

## Namespaces

Bounds on versions were shared by `namespace[0] % 16`, so one namespace's rotation sent another's puts to the disk. Each segment now has a sorted table with
a row for each namespace in it. The bounds in memory had 4,096 buckets for each class, which would be 320 MB for 10,000 namespaces. A namespace now starts with 64,
and doubles them as it grows. A probe went from 7 to 17 ns.

The index had nine bits for a record's share of its block. That changes when a record is moved, and differs between replicas, so it can't serve a quota. The same bits
now hold a size that depends only on the ciphertext's length. A segment's live bytes are estimated from that and its own ratio of block bytes to sizes.

Listing ten keys read the whole feed. Three ways to find a namespace's records:

| Option | Cost | Read for each record, at worst |
|---|---|---|
| A second summary, sorted by namespace | 16 B or more of disk a key | A few bytes |
| A list of chunks for each namespace and segment | An allocation for each row, or one more read | 14 KB |
| 128 bits in each row, one for each 2,048 entries. Chosen | 16 B of memory a row, and nothing on disk | 114 KB |

So ten keys cost ten pages, however large the store. But a namespace that has one record in every page still reads the whole feed, which takes only
250,000 keys among 500 million if each was written alone and they are evenly spread.

That case now has a fourth way. A namespace that has under one entry in 64 of its pages gets an id list after the segment's summary: the ordinal and id of each of its
records. A listing reads that list, leaves out the records whose bits are clear, and takes fingerprints from the index. For those 250,000 keys that is 1,900 reads and 5 MB, against 28 GB, by arithmetic.

| Variant | Why not, or why |
|---|---|
| Ordinals only, 3 B a record | A random read of the summary for each id, on the event loop |
| A list for every namespace | 20 B more for every key, though a dense namespace gains nothing |
| Lists only for sparse namespaces. Chosen | No listing reads more than 3.6 KB for an id. A store of many small namespaces does pay the 20 B, of the 27 B that [larger blocks](store-roofline.md#blocks) saved |

A list that fails its checksum is passed over for the feed, so it adds no kind of damage.
