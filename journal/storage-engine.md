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
