# The put's path

A put cost about 80 µs of CPU over all processes, and a prototype with the same cryptography and fsyncs costs 23.5. Half of the 80 was in the replicas' event loops.
This entry is about those loops and the client. The store's share is in [the store's CPU](store-cpu.md).

## How it was measured

Puts of 300 B on a million uniform keys, 8,192 in flight from two processes, ten replicas on six cores, no liars, and an optimised build without LTO. The machine was busy,
and one build's total moved between 10,000 and 16,500 puts a CPU-second, mostly with the kernel's cost of a fresh page. So costs come from `perf` samples, in *units* of what the
replicas spent in SHA-256's compression function in the same run. No change below alters that work. A unit is about 4.5 µs a put. Each column is one run.

| The replicas' loops | Before | Batches kept whole | And 256 items a batch |
|---|---|---|---|
| SHA-256 | 1.25 | 1.24 | 1.23 |
| Ed25519 | 0.45 | 0.40 | 0.17 |
| TLS and copies | 0.48 | 0.43 | 0.40 |
| The allocator | 0.65 | 0.33 | 0.18 |
| Calls to the store | 0.73 | 0.55 | 0.37 |
| The replica's own code | 3.25 | 1.53 | 1.26 |
| The kernel | 0.89 | 0.84 | 0.62 |
| **All** | **7.72** | **5.33** | **4.22** |

## Batches kept whole

Each record used to get a buffer, a Merkle path and a shared box, at each replica. Its key then went into a table of staged records, a table of fresh ones, and a queue for their expiry.
Those tables had entries of 32 B, and one was allocated anew for each commit, so nearly every visit missed the cache: staging a record took 145 ns.

| Change | What it removed |
|---|---|
| A batch travels as a column of headers and one blob, and is decoded into one buffer | An allocation and a `memset` for each record |
| A commit holds references into its batches. A path is made only for a reader that needs it, or as the store writes it | Two more allocations, and the path's copy |
| The table of a commit's keys has entries of 8 B: a hash and an index | Most of its misses |
| That table becomes the cache of fresh records when the commit lands, and is dropped whole 10 ms later | An insert, a search and a removal for each record |
| The store is asked about a column of heights, and the room, the generation and the credential are checked once for a batch | Several locks and tree searches for each record and probe |

A search of the fresh records now visits several tables. With a lone writer and a fast disk there would be fifty, so commits that land within 2.5 ms share one.
One table for open, flying and fresh records together would save about one more probe a record, but a reader needs a key's durable record while a newer one is staged.
That takes three places in each entry, or a chain. It was not built.

## Items in a batch

Signatures cost about 90 µs a batch over all processes. The limit of 64 items cut each departure of about 135 into three batches, so the default is now the most that a replica
takes. Ed25519 fell from 0.48 to 0.22 units, client included, and the other work for each batch fell with it. A path, and so a certificate, is one or two digests longer, of 24 B each.
A limit of 128 would split that departure into 128 and 7.

## One encoding for ten sessions

The client measured and encoded a batch for each replica, into ten outboxes, which TLS then copied again. Now the endpoint keeps the last write's encoding until it flushes.
The client's copies fell from 0.22 to 0.12 units.
