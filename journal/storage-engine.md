# The storage engine

Every write costs ten replicas a commit, and most reads want only a fingerprint. On RocksDB an overwrite took 44 µs of CPU
and a fingerprint 7.4 µs. A purpose-built log takes 4.4 µs and 0.28 µs, and 40% of the disk, so it is the default. RocksDB
stays behind a feature, under the same tests. The full figures are in docs/storage.md.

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
