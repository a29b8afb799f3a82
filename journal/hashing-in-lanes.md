# Hashing in lanes

## Problem

A write of 300 B takes nine blocks of SHA-256: six for its ciphertext, two for its fingerprint and one for its share of the batch's tree. That was 14% of a replica's loop under `SET`s, and its largest line.
The SHA instructions of one message wait for each other, so only several messages at once can go faster. [An earlier look](batches-on-the-replica.md#codecs-and-hashes) had found no well-kept library for that.

## Options

These are ns for one message, at best, in a loop over 256 of one length on an AMD EPYC with AVX-512.

| Bytes | 49 | 115 | 365 | 2,000 | 16,384 |
|---|---|---|---|---|---|
| `sha2`, as before | 64 | 92 | 238 | 1,194 | 9,480 |
| Its bare compression function, over blocks that are already padded | 30 | 63 | 192 | 1,154 | 9,260 |
| The same, for two messages in turn. Four were no faster | 30 | 59 | 160 | 863 | 6,900 |
| `blake2b_simd`, in four lanes | 75 | 71 | 183 | 906 | 7,129 |
| `tape-sha256` | 198 | 210 | 245 | 525 | 3,319 |
| **`commonware-cryptography`, in sixteen lanes, with a copy of each message** | **24** | **34** | **92** | **462** | **3,682** |

| Option | Why not |
|---|---|
| The bare function | The padding would be written here, and that is part of the primitive. It gains 1.6 times for a write, against 2.6 |
| Another hash for new writes | Every stored form and proof would need two kinds, and BLAKE2b gains less |
| `tape-sha256` | It is young. It also had a fixed cost of about 40 µs a call here, which the earlier look did not show and which was not traced |
| Letting the writer's digest stand unchecked | A writer could then leave a top that nobody can copy, [as with a bad signature](batches-on-the-replica.md#signatures) |

The chosen library has a company behind it and frequent releases, and calls its hashes stable at the level of a beta. Whether anybody has audited the lanes is not known. It calls `sha2` for single messages and on other processors. Its lanes take only messages of one length, which padded values mostly are.
`Digest::of_all` sorts by length, and hashes a length that has under seven messages one at a time. No digest changes, and tests compare every path with `sha2`.

**The price is 39 more crates to build,** among them `blst`, since the library has no smaller feature that detects the processor. Only its SHA-256 is called.
`crypto/hash.rs` is the only file that names it, so a smaller library can replace it there.

## Result

Both builds ran at once on eight cores, in the `quick` profile, with f = 3 and three `mixed` liars. Cells are ns on one honest replica, from call graphs. They include checking the batch's form and building its tree.

| | Before | After |
|---|---|---|
| A `SET` | 979 | 590 |
| A payment | 8,818 | 7,215 |

The later build had the larger figures in lines that had not changed, by about 15%, so the gains are somewhat greater than that. A value of 16 KiB took 7.6 µs in a cluster, where one message at a time takes 9.5 at the very best.

The lanes themselves take 190 ns of a `SET`. The rest is moving the writes into memory that stays for seconds and so is cold, and reading the ciphertexts back. The serial hash had hidden those waits behind its own.
Payments gain less, since over a quarter of their hashing is of lengths that are rare in their batch.
