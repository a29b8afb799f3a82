# The store under puts

## The problem

With ballots, the library made 7,870 puts a CPU-second where 0.3.0 made 19,020. In one pair of profiles, ten stores took 25 µs for a put where they had taken 17: compaction 12.8 against 9.3, and commits 11.9 against 7.7.
All figures here are from a 32-core AMD EPYC virtual machine with four times as much work as cores, on ext4 with no journal.

## What is logged

A value is logged once, with one fsync, and the store does not hash it. These are the bytes for a name and value of 300 B in a full batch, counted from the format.

| Part | 0.3.0 | Now |
|---|---|---|
| Ciphertext | 344 | 344 |
| Checksum, length, id and version | 44 | 44 |
| The rest of the header, with one parent | 0 | 36 |
| Its share of the signature and paths | about 75 | about 75 |
| Its states, accepted and then final | 0 | under 1 |
| Its entry in the summary | 56 | 68 |

So a record grew by a tenth, while the log's budget did not. Compaction's work rises steeply as the budget tightens. A replica wrote 1,670 B for each put where 0.3.0 wrote 1,240, and over half of that was moved records.
Only 11 B of the header could be saved, since the fingerprint covers the parent. The format was left alone.

## Slack

These are single runs of `measure DIR --keys 200000 --rounds 40 --commit 300 --signers 1 --slack N`, two at a time, averaged over the last 24 rounds. The disk includes the reserve.

| Slack | Compaction, µs a put | Bytes written a put | Disk, B a key |
|---|---|---|---|
| 0 | 1.27 | 1,114 | 966 |
| 30% | 0.84 | 868 | 1,146 |
| **60%** | **0.61** | **833** | **1,319** |
| 100% | 0.44 | 779 | 1,564 |
| 160% | 0.34 | 742 | 1,925 |

This buys CPU and wear with disk, so it takes only disk that is free: one byte for every three that stay so. A disk sized by the manual behaves much as before. The other costs are a restart that reads up to 40% more summaries, and garbage in the page cache.
Beyond 60%, a fifth more disk saves ten stores under 2 µs a put.

A first set of runs with commits of 1,000 showed little gain. Compaction had not kept up, so every log was over its budget.

## Making writes final

Each new state probed the index for its record's position. But a batch becomes final together, and was logged together. So only its first write now asks the index, and the rest are compared with the next entries, which are still in memory.
The table of a commit's own changes also shrank from 64 B for each change to 24 B for each write. Together they took a commit from 1.38 to 1.13 µs a record at 300 records, and from 1.05 to 0.83 at 1,000. They were not measured apart.
Scattered states, as after a merge, now cost a lone lookup each, which is about 350 ns where a prefetched one took 200.

## In a cluster

These are three alternating runs on an idle machine, with three `mixed` liars, before the rest of the replica was tuned.

```sh
KEYS=200000 SETTLE=14 DURATION=10 RUNS="put-uniform:library:8192 get-uniform:library:8192" bench/cpu
```

| For each CPU-second | Before | With both changes |
|---|---|---|
| Puts | 6,463 (6,280 to 6,525) | 6,716 (6,665 to 6,883) |
| Gets just after them | 50,804 (44,204 to 57,599) | 54,918 (47,453 to 66,177) |

That is 6 µs of a put's 155. The store was a fifth of the cost, so it can't close the gap to 0.3.0.
One later profile on the busy machine gave ten stores 15 µs a put, of which compaction took 5.4, and a replica wrote 1,320 B for each. That is well above the 833 B of the store alone, and the difference was not traced.

## Small commits

A commit costs about 100 µs before its first record. A C program appended 1,000 B and synced it 1,500 times, taking these ways in turn.

| Way | CPU, µs |
|---|---|
| **`pwrite` into folios of 256 KiB, and `fdatasync`** | 76 |
| `RWF_DSYNC` in place of the second call | 74 |
| Folios of 64 KiB, or of 4 KiB | 68, 66 |
| `O_DIRECT`, with `fdatasync` or `RWF_DSYNC` | 65, 61 |

Each way slept 2.8 times a sync. Small folios [slow every read](store-roofline.md#the-page-cache) by a third, and `O_DIRECT` leaves each new value cold, so neither was taken. Only fewer commits can make small batches much cheaper.
