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
The client's copies fell from 0.22 to 0.12 units. The first version did this for long values too, which were already encrypted from where they lay. That added 0.5 ms of copying to a put of 1 MiB.

## Hashing several messages at once: not kept

SHA-256 is about 6.5 µs a put: a ciphertext of six blocks, a leaf of two and a node of one, in eleven processes. Nanoseconds a message, best of 200 loops over 64 messages, on an AMD EPYC with SHA-NI and AVX-512:

| | Node, 49 B | Leaf, 77 B | 349 B | 16 KiB |
|---|---|---|---|---|
| **`sha2`, fed field by field** | 64 | 111 | 273 | 9,900 |
| `sha2`, encoded first | 64 | 91 | 245 | 10,200 |
| `sha2`, four hashers fed a block in turn | 69 | 102 | 214 | 7,550 |
| Its compression function, on blocks padded by hand, four in turn | 38 | 68 | 179 | 7,500 |
| `commonware-cryptography`'s `hash_many`, with the copy that it needs | 24 | 41 | 105 | 3,900 |
| `tape-sha256` 0.2.2 | 30 | 44 | 88 | 2,900 |

- `tape-sha256` takes messages of any lengths and has no dependencies, but it is new, and has no record of upkeep. It is the one to look at again.
- `hash_many` was built into the product, in the commit "Try hashing a batch sixteen messages at a time". In one run each, hashing fell from 6.5 to 3.9 µs a put, and copies and
  allocations rose, which left about 2 µs. It needs AVX-512, and seven messages of exactly one length. So values of mixed sizes would get two fifths of that, and large ones, which travel four to a batch, none. It brings
  34 crates into the build, among them a C library for BLS signatures. That was too much for 4%.
- Padding by hand is half of writing the primitive.

## Larger commits for clients that are queueing anyway: not kept

An fsync, a vote's signature and a move of compaction are paid for each commit. At saturation, raising `commit_interval_us` from 1,000 to 8,000 took a put from 65 to 47 µs and its p50 from 114 to 93 ms, in one pair of runs,
of which noise may explain half. A fixed interval would cost an idle cluster its latency.

| Option | |
|---|---|
| Wait in proportion to the last commit's records | It feeds itself: above one rate, a replica with cores to spare would always wait the longest |
| Wait a multiple of the last commit's duration | A slow disk would become several times slower |
| Wait as long as the writers' lookups may be held | Built, in the commit "Let a queueing client's batch wait for a larger commit". That is half of the queueing that a client already sees, so the wait can't sustain itself |

The least patient writer decided, so no tenant could delay another. The gain was modest: with three liars, one replica's
disk thread made 192 and 220 writes a second in two runs, against 292 before, at about the same rate of puts or more. At 2,048 in flight their number did not fall. The gain in CPU was within the noise.

And it failed the trial `from_afar_flapping_liars_cost_no_round_trip`: a get's p95 at 65 ms was 73.7, against a bound of 70. A distant client lets its lookups wait an eighth of the distance, and they were
now held behind commits that waited as long. A second try needs the client to say how much of its patience is queueing.

## Liars' feeds

With three `mixed` liars a put cost 73 µs, against 56 with none, and the servers sent 1,479 B a put, against about 20. The honest loops' profile was full of index lookups and decoded pages of feeds. A liar that changes its
incarnation, or says that its feed has no end, keeps its followers off receipts, and they read it as fast as it answers. A page that brought nothing was followed by a pause of 8 ms, but under load a page has up to 16,384 entries.

Now a peer that has been caught lying is read at four pages a second, unless a merge or a change of the map may need it. One run each:

| | Before | After | The release |
|---|---|---|---|
| Puts a CPU-second, 8,192 in flight | 13,700 | 17,600 | 11,400 |
| The same, 2,048 in flight | 11,200 | 15,800 | 6,900 |
| Bytes that the servers send for a put, at 8,192 | 1,479 | 367 | |

The liars gain too, since they list less, but their code is unchanged. A liar that is never caught can still cause the old cost. Slowing every feed once 2f others are on receipts would bound that too, but the cursor into a rebuilt
honest peer's feed would then never catch up under load, and the next reboot would pay for it. The cursor into a caught liar's feed does fall behind, which a liar could always bring about.

## What is left

With three liars, a put took 57 µs in the best run, against 87 for the release in its best. The replicas' loops took 27 of them, the store's threads 21 and the client 8. A later pair of runs gave 86 against 99, with 18 µs of the 86 in the kernel's zeroing of fresh pages for the store, so the ratio needs a quiet machine. So does a lone put, whose p50 was 2.2 ms against 1.7 in one pair, and 1.8 against 5.7 in another. SHA-256 is the only large item in the loops. The rest is dozens of
functions of under 0.3 µs each, mostly the first touch of a batch after other processes have run.

**Large values gained nothing.** One run each gave 935 puts of 16 KiB a CPU-second against the release's 1,138, and 19 of 1 MiB against 13, and both gaps are within the noise of the kernel's cost of fresh pages. Over half of such a put is the kernel's: about 30% fills
and writes the page cache, and 20% moves bytes through sockets. SHA-256 is 15%. Reaching 1.5 times the release would need `O_DIRECT` for large frames, which leaves new values cold, and several messages hashed at once. Neither was built for them.

rustls's unbuffered interface was read and not tried. In 0.23 it would save one of a replica's four copies of a batch, and all four together cost about 1 µs.
