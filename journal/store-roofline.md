# The store against its roofline

With ten replicas, a put cost 80 CPU-µs: compaction and the scrub 13, the commit threads 12, and index lookups about 8. A get cost 20, of which the
index and the read of a block took 7. [The round before](store-cpu.md) had concluded that little room was left. That was wrong, for the reasons below.

All figures come from a busy 32-core virtual machine, where totals move by 10 to 15% between runs. So variants ran side by side on the same six
cores (`examples/measure.rs`, a million keys of 300 B, commits of 500, two copies each), or in turn inside one process.

## What memory costs here

A small C program touched random places in 512 MiB, 64 places at a time. Nanoseconds a place:

| | 4 KiB pages: 1, 2 and 8 lines | Huge pages |
|---|---|---|
| Each load waits for the one before | 368, 378, 393 | 218, 290, 342 |
| Independent loads in a tight loop | 28, 40, 151 | 20, 32, 111 |
| Prefetch instructions, and then the loads | 15, 18, 46 | 13, 16, 57 |

The index had "prefetched" with plain loads, since the instruction needs `unsafe`. Its six or seven lines cost what the second row says. The crate
`prefetch-index` wraps the instruction. The floor for a lookup is then about 50 ns: 15 for the hash, and two steps of two lines.

## The index

Nanoseconds a key, in columns of 500 over four to ten indexes of a million keys. Each row ran in turn with the old index, in one process.

| Step | Old | New |
|---|---|---|
| Tags apart from cells, one lock for the index, plain loads | 158 | 204 |
| With prefetch instructions. The old index had them too in this row and those below, and gained nothing | 167 | 126 |
| A few large tables on huge pages, in place of 4,096 small ones | 151 | 119 |
| **The prefetches in a tight loop of their own** | 158 | **95** |
| The same, for an overwrite | 167 | 92 |
| The same, at 16 million keys: a lookup, and an insert | 189; 1,486 | 103; 893 |

The first step was a wrong guess: it counted cache lines, but a second array is a second page to translate. And a prefetch whose page is not in the TLB
seems to hold up the instructions behind it. With 80 instructions between prefetches only about five overlapped, and the profile put three quarters of
the function on one of them. A lone lookup has two waits now and not one. It costs about what it did (563 ns against 523) only thanks to the huge pages.

Large tables had two prices.

- A table is split by bits of the stored hash, so the 12 bits that picked one of 4,096 tables are gone. The chance of any collision among 500 million keys went from
  2^-50 to 2^-39. That is one key on one replica, which a quorum outvotes. Keeping the bits needed a boundary for each old table inside each new one, and was not built.
- Growing a table copies about 6 MB at every size of store, and not only at the largest. Readers use the old table meanwhile, so only the commit waits.

One lock had been set aside because a writer could stop every read. The writer now prefetches under the read lock, and holds the write lock only to store 64 cached cells.

The tables also left the allocator, which had kept the outgrown ones. The whole process went from 119 to 93 B a key, and a restart from 0.6 to 0.4 CPU-seconds.

## Blocks

One checksum covered a block, so a get copied and checked 2 KiB for 400 B. In a profile of gets the copy took 3.3% of all CPU and the checksum 0.9%.

| Option | Verdict |
|---|---|
| Smaller blocks | Each repeats the signature and a whole path, so the disk grows |
| Check the value against its fingerprint | SHA-256 costs more than the copy saves |
| Don't check, since clients do | Damage would look like a lie, and never be mended |
| Map the files | A cold page blocks the event loop, and it needs `unsafe` |
| A checksum for each value, with the proofs after the values | Chosen |

With the proofs last, a value needs no pointer to its block: a reader that wants the proof walks forward. Lengths on that walk are unchecked, so the proofs say
how far back their values reach, or a bad length could lead to the next block's. Since gets no longer pay for a block's size, it doubled to 4 KiB. The step of a version
takes only the bytes that it needs, which pays for the new checksum.

A part's checksum is mixed with its offset by XOR, after the rest is encoded. So compaction builds its frame outside the appender's lock, straight from the bytes that
it read. Before, it built a `Record` with two allocations for each, and copied the ciphertext twice. A record that is overwritten meanwhile is made void in place. The frame's
checksum covers only its parts' checksums, which saves a pass. Runs of garbage longer than 16 KiB are not read.

| | Before | New index and blocks |
|---|---|---|
| A value, warm, with its lookup | 2,360 ns | 1,850 ns |
| A record with its proof, warm | 2,640 ns | 2,810 ns |
| Compaction, for each overwrite | 1.14 µs | 0.77 µs |
| Bytes written for each overwrite, at the same peak of 910 B a key | 1,099 | 977 |
| Disk a key, written once, with the reserve | 561 B | 534 B |

## Smaller steps

| Step | Gain by itself |
|---|---|
| Find a superseded record's bit by interpolation, and prefetch 64 at a time; prefetch the namespace's bounds | A commit went from 1.19 to 1.04 µs a record |
| Keep a reused file's pages for its summary; open segments with `O_NOATIME` | Within the noise. Access times had been 0.7% of a profile of gets |

Choosing victims was left alone. With uniform keys the emptiest segment is already the best choice, and keeping moved records apart from new ones would need a second head of the log.

## The page cache

A warm read still cost 1.8 µs, and the profile said why: three misses in a row in the kernel, for the page cache's tree, the folio and the data. A copy of 400 B took
nearly as long as one of 2 KiB. Larger folios shorten the tree. A C program appended 60 to 240 KB at a time to 40 files of 16 MiB, and then read 400 B at random:

| A file grows in aligned steps of | Append, for 480 B: new file, reused file | Read |
|---|---|---|
| 4 KiB, as before | 918, 397 ns | 2,640 ns |
| 64 KiB | 897, 370 | 2,510 |
| **256 KiB** | **700, 361** | **1,950** |
| 2 MiB | 1,279, 412 | 1,760 |
| 4 KiB, after read-ahead over the empty file | 1,264, 697 | 2,620 |

The first column also shows what reusing a file is worth. `O_DIRECT` was not tried, since every value just written would then be cold.

| Step, in two runs side by side | Commit, µs a record | Compaction | A value, ns |
|---|---|---|---|
| Before | 1.12, 1.15 | 0.82, 0.82 | 2,120; 2,120 |
| Steps of 256 KiB | 1.10, 1.11 | 0.77, 0.76 | 1,900; 1,390 |
| The encoder prefetches its source and destination | 1.08, 1.09 | 0.75, 0.77 | 1,760; 1,870 |
| Buffers for entries and moves are kept | 1.05, 1.05 | 0.76, 0.72 | 1,750; 1,310 |

The steps have a price. Zeros are written ahead in a file's first life, so a load and three rounds of overwrites sent 16% more bytes to the device. A commit of one record took
88 CPU-µs against 79, in one run. And `write_bytes` in /proc counts a whole folio for each write, so it overstates the store's writes by about half, and far more for small commits.

Another checksum would gain nothing. For 389 B in the cache, `crc32fast` took 21 ns, CRC-32C 22 and XXH3 19. The 55 ns that the profile showed were waits for the copy before it.

## At full size

A store of 500 million keys, with summaries alone, opened in 147 s on two cores that other work shared: 212 CPU-seconds, 50.1 B of index a key and a peak of 25.4 GB.
Multiplying a run at 100 million keys had promised 90 s and 165 CPU-seconds. How much of the gap is size, and how much the busy machine, was not separated.

Checking the other costs that could grow found two faults.

- While one namespace's old generation was being swept, every namespace's fingerprints left the column path, for a lone lookup and a segment's lock each. At full size a sweep
  takes minutes. Now only keys that some rule covers do. This was found by reading, and not measured.
- `bench/cold-reads` counted 1.9 pages for a cold get. A value takes 1.1, but the request that was set aside then loaded the whole record, and the proofs now lie up to 4 KiB further on.
  A get that is set aside now reads the value alone, and the same script counts 1.09 pages over 25,000 gets.
