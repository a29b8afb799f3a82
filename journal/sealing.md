# Sealing names and values

## Problem

Servers must learn no name or value, must not be able to move a ciphertext to another key or version, and must not tell
a delete from a write. Rival proposals share a version, so a nonce can't be derived from the version. Many processes
share one data key and don't coordinate, so nonces must be random, and AES-GCM allows only 2^32 random 96-bit nonces
under one key: about 30 hours at 40,000 writes a second.

## Choice

XAES-256-GCM, with a random 192-bit nonce. It is specified, it runs on the AES
instructions, and nothing has to be counted or rotated for its sake.

| Sealing 324 bytes, with 106 of associated data | µs |
|---|---|
| AES-256-GCM (`aes-gcm` 0.11), whose nonce is too short | 0.53 |
| XAES-256-GCM (`xaes-256-gcm` 0.1) | 0.91 |
| XChaCha20-Poly1305 (`chacha20poly1305` 0.11) | 2.13 |

Each is the best of 20 loops of 20,000 calls, on a busy AMD EPYC machine. The id's HMAC took 0.12 µs.

Deriving one subkey for each process and caching it would save at most the 0.4 µs between the first two rows. We left that: readers would need
a cache of other processes' subkeys, and the construction would be ours instead of a library's. [A later change](#nonces-that-share-a-key) does it within XAES.

## AWS-LC in place of RustCrypto

RustCrypto's `xaes-256-gcm` took 3.5% of all the CPU of a get. Its AES copies the round keys into wide registers at each call, and XAES makes
a new key for each value. XAES is defined as AES-CMAC in counter mode followed by AES-GCM, and AWS-LC, which TLS already needs, has both.
`seal/xaes.rs` joins them, and a test compares its bytes with RustCrypto's at 602 lengths.

| µs to seal, best of 20 loops on a busy machine | 324 B | 16 KiB | 1 MiB |
|---|---|---|---|
| `xaes-256-gcm` | 0.68 | 7.0 | 391 |
| AWS-LC: two CMACs (0.20), a GCM key (0.19) and the encryption | 0.50 | 1.4 | 60 |

| Clients' CPU µs for a get, with no liars | 300 B | 16 KiB | 1 MiB |
|---|---|---|---|
| Before | 6.0, 5.9 | 39 | 2,450 |
| After | 5.9, 5.7 | 35 | 1,890 |

One ECB call would do the two CMACs' work in 0.02 µs. We left that, because we would then be writing CMAC's subkey step ourselves.
SHA-256 is now over half of the client thread's work on a large value, at 0.69 ms a MiB. The tag can't replace that hash: rival proposals
share a version, so a loser's ciphertext opens just as well.

## Nonces that share a key

XAES derives a key from the first half of a nonce, and that cost more than encrypting a wallet's value. So a client keeps that half for 2^20 writes, and everyone keeps up to 1,024 derived keys. It is still XAES-256-GCM, and old releases open it.
The second half is 96 fresh bits. Two of one prefix collide with a chance of 2^-57, which comes to 2^-37 over 2^40 writes. The ballot already shows servers which client wrote a record.

A key is kept only once its prefix has been seen twice, since no two records of earlier releases share one.

A generator in memory would repeat in a copy of the process, which is why each nonce took a system call. Now the plaintexts of up to sixteen writes are made first, and one call then draws their nonces. A copy that is made after the draw seals the same plaintexts.

| ns for 384 B, best of 200 loops of 1,024, in the tests' build | Seal | Open |
|---|---|---|
| A new prefix and a system call for each | 1,205 | 665 |
| A shared prefix | 758 | 236 |
| And one system call for sixteen | 295 | |

## Smaller decisions

- The value comes first in the plaintext and the name and flags last. A read then truncates the decrypted buffer and
  hands it over, with no second copy.
- The name is stored, though the associated data already binds the id. Listing needs it, and comparing it on every read turns
  a collision of ids, or a faulty writer's mix-up, into an error instead of another key's value.
- A delete is a flag with an empty value, so it is exactly as long as a write of an empty value. Lengths are not padded:
  sizes are a stated leak.
- With hashed names, a wrong secret looks like an empty store. So the operator's admission of a namespace commits to the id
  key and the first data key, and the client checks that before it dials.
