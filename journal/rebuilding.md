# Rebuilding an old, cold store

## The problem

Under skewed overwrites about two records are left to each signature. A replica that rebuilds such a store from peers with cold
caches took 55,000 keys a second. At 500 million keys that is two and a half hours with its group one short. The target was 250,000.

A profile put 13.4 µs a record on the rebuilding replica's event loop, about half of it Ed25519. The peers spent 12.9 µs, much of it in
the kernel, on one small read for every few records.

All figures here are single runs on six cores of a busy machine, which the whole group shares. The store is aged by
loading it in batches of two. That gives it the signatures of an old store, but shorter Merkle paths, and feeds that are all in much
the same order.

## The roofline

| Limit | Cost | Keys a second |
|---|---|---|
| Hashes and signatures, checked in batches | About 6 µs a record | 165,000 for each core that does nothing else |
| The event loop: decoding, nine feeds' index probes, staging | 5.3 µs a record at f = 3, and 4.1 at f = 1 | 190,000 and 245,000 |
| All of the rebuilding replica's threads | 12 to 13 µs a record | About 155,000 on a two-core server |

The disk moved about 80 MB a second each way, and was not the limit. So on two cores the target is out of reach while every record is
verified: the signatures alone need one and a half. With four cores the limit is the event loop.

## What each change gained

| Change, on top of those above | f | Keys | Keys a second | Loop, µs a record | Peers, µs a record |
|---|---|---|---|---|---|
| Before | 1 | 1,000,000 | 55,000 | 13.4 | 12.9 |
| Signatures on other threads, fetches of 1,024, and index probes by the column | 1 | 1,000,000 | 125,000 | 4.9 | 9.7 |
| Peers read in runs. This build also has the new index and staging | 1 | 1,000,000 | 150,000 | 4.1 | 5.2 |
| The same build | 3 | 600,000 | 113,000 and 126,000 | 7.2 and 6.4 | 9.0 and 7.9 |
| A run of claimed keys is passed over unprobed | 3 | 600,000 | 145,000 twice | 5.3 and 5.6 | 8.1 and 8.6 |

The target is missed. What is left of the loop's profile is flat: copies 9%, index prefetches 9%, and the table of claims about 12%.

## Where to check signatures

| Option | Verdict |
|---|---|
| Fork and join inside the verifier | Not built. The loop would still wait, and the state machine would own threads |
| **An output and an event, as for commits** | Chosen. The simulator delays and reorders the checks, and kills replicas in the middle of them |

A check needs no state, since it only asks whether the key that a record names has signed it. Whether that key may write the record is
asked on the loop, just before staging, so a decree that arrives during the check still applies. Each follower has one check at a time, so a liar
can't queue more. That leaves a follower idle during its check. Overlapping it with the next fetch was not built: it would double the
memory for each peer, and nine followers already keep the loop 80% busy.

## What went wrong

- **Larger fetches looked slow.** A follower gave another 20 ms, whatever the size of its fetch, and then fetched the same keys. The test of
  a rebuild's bytes caught it. The wait now grows with the fetch.
- **Comparing after reading.** To read in runs, a peer first read each record and then compared it with the follower's fingerprint. Beside
  three false feeds a rebooted replica needs one liar's pass, in which it asks for every key again. That took 20.2 s for 400,000 missed writes,
  and 6.7 s once the peer asked its index first.

## Catching up under load

`bench/hour-away`, scaled down to 400,000 missed writes and 20,000 live operations a second, aged and cold:

| Return | Seconds | Get p99 ms: before, during | Put p99 ms |
|---|---|---|---|
| With its marker | 6.9 | 63, 29 | 102, 38 |
| After a reboot, beside three `false-feed` liars | 6.7 | 14, 33 | 20, 41 |

That is about 60,000 keys a second, start-up included, where 36 million in five minutes needs 120,000. Ten replicas and their clients
shared six cores, and the machine's load average was above 50. So these runs show neither that target nor the 20% bound on p99 to be met.

With nobody behind, at 30,000 operations a second, the replicas used 108.5 µs an operation with repair and 110.4 without. So its CPU
is below what one pair of runs can show. It was 6.8% of a replica's bytes.
