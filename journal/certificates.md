# Certificates: Ed25519 or BLS

At f = 3 a certificate holds seven replicas' votes, and the writer checks them on every batch. Ed25519 keeps seven
signatures. BLS can add them into one. The question was whether that saves CPU as well as bytes.

## Measured

[experiments/certificates](../experiments/certificates) signs real vote statements. Ed25519 goes through the product's own
`SecretKey::sign` and `Claim::check_all`, and BLS12-381 through blst 0.3.17 on one thread.

```sh
cd experiments/certificates && cargo build --release && taskset -c 21 target/release/certificates
```

These are microseconds of CPU time on one pinned core of an AMD EPYC with AVX-512: the range of three runs' medians.
**The machine was busy**, with a load average of 34 on 32 cores, so trust the ratios more than the times.

| | Ed25519 | BLS, signatures in G1 | BLS, signatures in G2 |
|---|---|---|---|
| Sign one vote | 9.7 to 10.5 | 186 to 196 | 364 to 502 |
| Parse and aggregate seven | none needed | 97 to 133 | 208 to 262 |
| Verify seven, each over its own root | 140 to 151 | 2,421 to 3,259 | 3,075 to 4,164 |
| Verify seven over one message | | 1,258 to 1,416 | 1,013 to 1,380 |
| Bytes of signature in a certificate | 448 | 48 | 96 |

Checking the seven Ed25519 signatures one by one took 211 to 226. BLS got its best case: keys already parsed and checked,
one subgroup check on the sum, and no bad vote to find.

## Choice

Batched Ed25519 stays. It signs about 18 times faster than the cheaper BLS, and verifies 16 or more times faster.

- The votes are not over one message. Each replica signs the root of all the batches in its own commit, so BLS needs a
  pairing for each vote. To have them sign one message, each replica would sign every batch apart, at 186 µs or more,
  and the check would still cost about seven times Ed25519's.
- BLS saves 400 bytes in a certificate, but only 16 in each vote on the network. Votes are aggregated after they arrive,
  and certificates are not sent to replicas on the write path. Each vote's Merkle path and incarnations would remain.
- One bad vote spoils either check, and a liar can send one every time. Both then check votes singly, which costs
  Ed25519 about 220 µs more, and BLS two pairings for each vote.

BLS would be worth another look if certificates were stored in bulk, or groups had hundreds of members.
