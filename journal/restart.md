# Loading the index a shard at a time

A replica with 100 million keys must vote within 30 s of a restart, on two cores. Under overwrites it took 46 s, and
[read-ahead](compaction.md) was expected to make that 35 s. Its summaries then hold about 180 million entries.

## Where the time went

Loading that many keys through a cluster takes eight minutes. So a throwaway program wrote segments that had only summaries:
33.5 million keys, then 27 million uniform overwrites. That is the same share of garbage, and an index of 1.3 GB, far beyond
any cache. `perf` on two cores gave these shares:

| Part | Share | Why, by reading the code |
|---|---|---|
| Fetching and searching cells | 37% | Two locks an entry, which move between cores, and each cell is on another page |
| Clearing superseded records' bits | 34% | Oldest first, the loser is in any older segment: a binary search of cold offsets, then a cold word |
| Inserting | 4% | |
| SipHash | 4% | |

Hashing and table growth were suspects, and neither mattered. The bitmaps were the surprise: they take 1.4% of a running replica.

## What changed

Start-up had used the same code as a commit. It now has its own.

- A thread sorts a segment's entries by shard, about 64 to each. It locks a shard once, fetches all 64 cells, and then stores them.
- Segments load newest first. The loser is then nearly always in the segment in hand, and is never written to the index.
- Losers are released together, with one lock for each segment.
- A shard gets its memory on first use, so both cores share that work. One thread did it all beforehand.
- A thread now holds up to 35 MB, so there are at most six threads and not eight.

The first four were made together. These are seconds to open the made-up store, in two runs. All rows ran at once on a busy machine,
each on two cores, and shared their files' page cache. So only the first gap is sure.

| Loader | Seconds |
|---|---|
| One entry at a time | 14.8, 16.1 |
| By shard, fetching four cache lines for each entry in turn | 9.0, 7.5 |
| One pass over the entries for each line: one line | 8.0, 7.4 |
| Two lines | 7.9, 7.7 |
| Two lines, with the shards' queues allocated beforehand | 7.8, 7.1 |
| The same with three lines (chosen) | 7.2, 7.1 |
| The same with four | 7.4, 7.5 |

## Not tried

| Option | Why not |
|---|---|
| Save each segment's bitmap, and skip dead entries | It could skip 45% of them, but needs a new file that must agree with the log after any crash or damage |
| Huge pages | A shard has 1 MB at 100 million keys and is mapped alone, so that it can grow alone. A huge page has 2 MB |
| A cheaper hash | SipHash is a tenth of what is left, and it is what stops clients from aiming for collisions |

## Result

One run of `bench/capacity` on a quiet machine, with 100 million keys and 80 million overwrites, restarted the same replica three times
with a cold cache. The new loader took 19.3 s, the old one 35.1 s, and the new one again 21.1 s. The format is unchanged.

The process then had 40.8 B a key, of which the index was 38.2 B. An earlier run, with the old loader, ended at 40 B.

## On all cores

The target became 500 million keys in 40 s on eight cores. Six threads were the most, for their memory. A store now gets two for each core, and one for every ten million keys at most, but never fewer than before.

The measurement in `log/scale.rs` now also takes overwrites. With 50 million keys and 45 million overwrites, in memory on a crowded machine, a third of the loaders' time waited for the index's cells, and an eighth for the stores that sort entries by table.
Each loader now asks for a record's tags, and later its cells, while it stores earlier records. It also asks for the next place in each table's queue. Beside the old loader that took 24 s of CPU against 25, which is within the noise, though the sorting's share halved. The rest is misses of the TLB.

That is 250 ns an entry. So 500 million keys with as much garbage would take 240 s of CPU, or 30 s on eight cores, **if the disk reads their 65 GB of summaries at 2.2 GB/s.** That size was not run. The largest was 100 million keys with no garbage, on ten threads: 32 s of CPU, and 10.4 s on eight cores that other work shared.
