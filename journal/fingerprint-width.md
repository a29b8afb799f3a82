# A fingerprint is the whole leaf

A fingerprint was the first 96 bits of a record's leaf. The threat model counted only second preimages, at 2^96 hashes. But a writer chooses
both records, so it can find two that share a fingerprint in 2^48 hashes. Replicas that hold different records then seem to agree, and repair never
reconciles them. With one liar, such a writer could block the rotation that locks it out. This was found on paper, and the attack was not run.

| Option | Collision | Index cell | Why not, or why |
|---|---|---|---|
| Keep 96 bits | 2^48 | 32 B | Within one attacker's reach |
| 128 bits | 2^64 | 36 B | Still within reach |
| 160 bits | 2^80 | 40 B | It would stay the narrowest margin, for a saving of 4 B |
| The whole leaf, 192 bits | 2^96 | 44 B | Chosen. Whoever can collide it can already collide the Merkle tree |

The cells' sizes are arithmetic. Only the first and the last row were built.

## What it cost

The index's tables were 80% to 92% full. At 44 B a cell that would be up to 55 B a key, a rise of 15 B. They are now 86% to 93% full, and grow by a
twentieth at a time.

These are medians of three alternating runs of the store's benchmark, with 1 million 300 B values. The new build has all of [`log-2`](store-format.md),
and not only the wider fingerprint. The machine was busy, and times varied by half between runs, so only the bytes are sure.

| | 96 bits | 192 bits |
|---|---|---|
| Index a key, loaded and restarted | 37.1 and 38.3 B | 49.7 and 50.4 B |
| Bytes written for a new key | 547 | 560 |
| Bytes written for an overwrite, third round | 915 | 1,033 |
| CPU to commit a new key | 2.0 µs | 2.3 µs |
| CPU to look up a fingerprint | 246 ns | 268 ns |
| Cold restart on two cores | 198 ms | 229 ms |

Overwrites write more than the 12 B explain. The log's budget did not grow, so the longer summaries leave less room for garbage.

## What did not change

Certificates, audits, notes and facts hold leaves and stamps, and never a fingerprint. Backups and jobs' checkpoints have hashes of their own. So
fingerprints were stored in just one place, the segments' summaries, and otherwise only cross the wire. The largest page of the feed is now 6.8 MB,
which still fits in a frame.

An old summary can't be widened without the records, so the first open hashes them all again, on up to six threads, and writes new summaries over the
old ones. Hashing lazily would have needed an index with two widths, and would have left old records open to the attack. With 3 million keys in 2.5 GB
and a cold cache, that open took 1.8 s and 7.9 s of CPU, against 0.5 s and 1.9 s for the next.
