# Compaction on a skewed store

## Problem

With its slack, the log is about half live. Under uniform overwrites compaction then moves 0.26 records a write. [A model](../experiments/compaction-model.c) gave 0.68 at Zipf 0.99, which was a surprise: skew should help.
But the log has one end, so the cold records that outlive a segment are moved in among fresh ones. Those soon die, and the cold ones move again.

## Options

These are moves for each write in the model, where one fresh write comes between every five moves.

| Rule | 32 live segments: uniform, Zipf | 512: uniform, Zipf |
|---|---|---|
| The emptiest segment, one at a time, as before | 0.26, 0.69 | 0.25, 0.68 |
| LFS's cost and benefit, which prefers old segments | 0.26, 0.69 | 0.25, 0.68 |
| Bursts that free 2 and 16 segments | 0.27, 0.55 | 0.26, 0.47 |
| **Both** | 0.27, 0.44 | 0.26, 0.38 |

Age alone gains nothing, since no segment ever holds only cold records. A burst writes little else, so it makes such segments.
A second end of the log for moved records would make them too. It was not built, since the log is also the feed, and recovery relies on only its last frame being torn.

**The first bursts gained nothing in the real store.** They freed several files at once, and only one was kept to be overwritten. The others' successors were new files, which are filled with zeros first: uniform overwrites wrote 1,095 B each, in place of 902.
So the store now keeps as many spares as a burst frees.

## Result

Each cell is the bytes written for a write, and compaction's µs, over the last 8 of 22 rounds. A write that moved nothing would take about 660 B. The runs of a column were made at once, in memory, on a crowded machine.

```sh
measure DIR --keys 300000 --rounds 22 --commit 100 --batch 100 --signers 1 --rate 25000 --zipf 0.99
```

| | Usual segments: about 66, and bursts of 2 | Segments of 2 MiB: about 160, and bursts of 8 |
|---|---|---|
| Zipf, as before | 1,059, 1.53 | 1,057, 1.49 |
| With bursts | 1,030, 1.54 | 965, 1.38 |
| **And by age** | 988, 1.45 | 919, 1.28 |
| Uniform, as before | 782, 0.97 | 785, 0.88 |
| With both | 787, 0.99 | 797, 0.92 |

The second column stands for a store of about 10 GB, whose segments have stopped growing. It moves a third less, which is short of the model. Compaction rests between moves, so a fast writer mixes more fresh records in. At full speed, bursts gained nothing.

## A commit's own work

One profile put a commit of 450 records at 0.85 µs each, in memory: 68 ns to encode, 68 to copy, 86 for the index, 61 for checksums, 56 to plan, 50 to clear the bits of replaced records, and 35 for Merkle paths.
Checksums by block, entries encoded as arrays and a cheaper hash in the plan took 2 to 15% off, in four rounds of two builds at once. The rest is mostly waits for memory.

While a log grows, its largest cost on a virtual machine is none of these. The first touch of each new page of the page cache took 16% of the replicas' time under `SET`s, until compaction began to supply spares.

## Small stores

A store of a few thousand accounts is rewritten every few seconds, in segments of 4 MiB that each cost seven syncs. Compaction was a sixth of a replica's time under payments. So a store may now keep 128 MiB of slack however small it is, and its segments grow to 16 MiB as it does.
And a growing index resized each table for every twentieth more keys, which was a fifth of the disk thread's time under transfers. It now makes room for up to half more, and [later](last-tuning-of-the-replica.md) for twice as many, within 48 MiB in all. **Neither helps a large store.**

| Each pair at once, with `measure` | Without | With |
|---|---|---|
| 40,000 keys of 600 B at Zipf 0.8 and 30,000 writes a second, on disk: commits' and compaction's µs | 2.49, 1.44 | 2.21, 0.50 |
| The same: bytes written for a write | 1,559 | 1,015 |
| Loading a million keys, in memory: commits' µs, in two runs | 1.54, 1.73 | 1.35, 1.06 |

A large index still copies each key about seventeen times as it grows, into new pages. Reusing the last table's memory would save the page faults, but would wear down its huge pages.
