# The storage engine

Every write costs ten replicas a commit, and most reads want only a fingerprint. On RocksDB an overwrite took 44 µs of CPU
and a fingerprint 7.4 µs. A purpose-built log takes 4.4 µs and 0.28 µs, and 40% of the disk, so the log won.

RocksDB stayed behind a feature for a while, under the same tests. No server could select it, its C++ took 36 CPU-minutes to
build, and quotas, durable dropping and a reserve of space would each have had to be written twice. So it was removed. Commit 2c4042e
has it, with the `engines` example that gave these figures. CPU is that of the store's threads, compaction included, on a quiet
32-core AMD EPYC virtual machine with ext4. 64 records shared a signature, and 200 a commit. The log then had 4 KiB blocks and 12 B fingerprints.

| 1 million 300 B values, median of 3 runs | Log | RocksDB |
|---|---|---|
| CPU to write a new key | 1.7 µs | 14 µs |
| CPU to overwrite, third round | 4.4 µs | 44 µs |
| CPU to overwrite, with `--keys 30000 --commit 10 --batch 1 --rounds 1` | 9.2 µs | 36 µs |
| Commit p99 under overwrites at full speed | 3.6 ms | 16 ms |
| Fingerprint | 0.28 µs | 7.4 µs |
| Record, cached and not | 3.2 and 47 µs | 20 and 100 µs |
| Feed entry, recent and old | 10 and 250 ns | 260 and 390 ns |
| Disk a key, loaded and overwritten | 501 and 743 B | 969 and 1,831 B |

## Existing crates

Neither was measured; both were set aside on their documentation.

- parity-db saves commits in the background, and loses those not yet saved. A vote must follow its own sync.
- commonware-storage is a log with a compact index, but it needs its own async runtime, and replays the log at start-up.
  The event loop here reads synchronously, and wants fingerprints from memory.

## Syncing cheaply

Microseconds of CPU for one write and sync, over 400 commits, on ext4 on a busy machine. Zeroing is in brackets.

| Commit | Append | `fallocate` | Zeroed first | Zeroed, `O_DSYNC` | Zeroed, `O_DIRECT` |
|---|---|---|---|---|---|
| 1.2 kB | 101 | 78 | 64 (+2) | 61 (+2) | 44 (+1) |
| 10 kB | 119 | 133 | 57 (+4) | 64 (+5) | 46 (+2) |
| 60 kB | 163 | 149 | 50 (+18) | 64 (+16) | 43 (+4) |

`fallocate` alone gains little, and `O_DSYNC` nothing. `O_DIRECT` is cheapest, but leaves fresh records uncached, and an
uncached read costs 47 µs against 3.2. So commits under 32 KiB write up to 256 KiB of zeros ahead. That doubles their
bytes; when a disk falls behind, commits grow and the zeroing stops. Writing the zeros in smaller pieces made no clear
difference. Retired files are now reused too: see [compaction](compaction.md).

## The index

Cells are 32 B, so 40 B a key needs tables at least 80% full. Linear probing in hash order allows that, and makes resizing
cheap enough to grow by a tenth at a time.

- A wrong guess: that the tables' size was the process's. At 20 to 80 million keys the tables took 36 to 37 B a key and
  the process 41 to 53 B, through the allocator's rounding and leftovers. Mapping large tables directly gave 36 to 38 B. It
  has a price, probably the loss of huge pages: at 100 million keys a fingerprint went from 0.45 to 0.83 µs (one run each).
- The profile's top entries were index lookups waiting for memory. Touching 16 keys' cells before using any halved the cost of
  an old feed entry (676 to 337 ns), and cut compaction from 4.6 to 3.2 µs a write (busy machine).

## Blocks

Records of one batch share a signature and the top of their Merkle paths, within a block. With 4 KiB blocks that left
203 B of overhead a record. Blocks of 2 KiB cost 23 B more, and in the store's own benchmark reads were no faster (3.7
against 3.1 µs, busy machine). They are 2 KiB now all the same, because a read copies a block's worth of the log.

## A fault found by reading

Summaries omit records that were already superseded. If the commits that superseded them were then cut off the log's end,
it looked like a torn write, and the keys read as absent. No test had combined the two. A summary now records the feed's
end, and a log shorter than that counts as damaged.

## A replica with little memory

These runs were on a quiet machine, with the first index and block layout.

`bench/capacity` runs three voting replicas of an f = 1 group, under memory cgroups. It loads 8 B values with 16 B names, overwrites
them, kills and restarts one replica, and then reads. Each column is one run, with no error and no wrong answer. In the second, the two
other replicas kept their data in memory, so a third of the gets went to the disk.

```sh
PROCESSES=6 ROUND=8 DURATION=4 bench/capacity                  # 2 minutes, 13 GB of disk
KEYS=100000000 PEERS_DIR=/dev/shm PROCESSES=6 ROUND=15 DURATION=4 UNTIL=740 bench/capacity    # 15 minutes, 41 GB, and 82 GB of memory
```

| | 10 million keys | 100 million keys |
|---|---|---|
| Memory cap, and data at its peak | 781 MiB, 4.2 GB | 4,214 MiB, 41 GB |
| Overwrites, and the last round's rate | 13 million, 306,000 a second | 80 million, 292,000 a second |
| Index a key, loaded and restarted | 36.4 and 38.4 B | 35.4 and 38.2 B |
| Whole process, a key | 45 to 50 B | 37 to 41 B |
| Disk a key, loaded | 228 B | 229 B |
| Disk a key, at its peak under overwrites | 424 B | 409 B |
| Restart to voting, on two cores with a cold cache | 3.1 s | 19.3 s, and 21.1 s when repeated |
| One get at a time: p50, p99 | 0.37, 0.59 ms | 0.28, 1.0 ms |
| 20,000 gets a second: p50, p99 | 0.77, 1.3 ms | 0.52, 1.4 ms |
| Meanwhile, p99 of gets that need no disk | 0.98 ms | 1.1 ms |
| Closed loop: gets a second, and p99 | 90,000, 31 ms | 99,000, 31 ms |

At 100 million keys compaction had only just reached its steady state, and had retired 40 segments.
Both columns were measured with 12 B fingerprints, so add 12 B to their figures for a key.
The first column was measured with a slower loader. To time several restarts on the same data, list a directory of
binaries for each in `RESTART_BINS`.
