# Batches on the replica

## The problem

Ten replicas spent 69 µs on a `SET`, where a throwaway model of the fault-free path spends 20. A payment makes ten writes. [Local tuning](tuning-the-replica.md) had gained almost nothing twice, and so had merging the acceptor's two tables.
The wire carried batches, but a write looked its key up about twenty times, in five phases, and the key's entries had left the processor's cache between any two of those.

## Method

The machine was a virtual AMD EPYC with two to three times as much work as cores, so absolute times moved by half. Most figures below are therefore shares of the honest replicas' CPU, from one `perf` profile before and one after.
They ran `bench/main-job` with f = 3, three `mixed` liars and 200,000 keys on four cores, in the `quick` profile. Counts came from a patch that tallied one replica's messages each second. Ignore gaps under half a point.

## The acceptor's tables

| Phase | Before | Now |
|---|---|---|
| Prepare | For each key: find its namespace twice, probe both tables four times, and list the key under its ballot | One call for 64 keys of a column. It reads the top's cell, and fills an entry of the small table of promises |
| Accept | Probe both tables five times, and keep the key's entry of promises until the commit lands | It replaces the cell, and frees that entry at once. A write under a kept promise never has one |
| Land | Visit both tables twice for each key | Raise one counter. Only the keys that have a rival or a watch are visited |
| Finality | Two lists of named writes for each receipt | Bitmaps over one shared list, and one visit to each cell |
| Forget | Visit both tables for each write, even if it was replaced long ago | A sweep reads the cells in their own order, and probes only for those that leave |

Each staged top gets a serial number, and a queue holds what it hides: the key's last top of an earlier commit. So the durable top is at most two steps away, however often one commit writes the key.
The rules of `queue.rs` are unchanged, and a lone key and a column go through the same functions.

| Share of a `SET` | Before | After |
|---|---|---|
| Prepare, with its prefetch and its test for rest | 3.8% | 2.3% |
| Accept | 6.2% | 5.0 to 6.1% |
| Land | 3.1% | 1.2 to 1.4% |
| Receipts and finality | 2.3% | 1.8 to 2.0% |
| Forget | 2.6% | 1.4 to 1.7% |

The rest of the replica had shrunk meanwhile, so the gains are somewhat larger than those shares show. Side by side with no liars, ten replicas' CPU fell to 0.94 for a `SET`, 0.85 for a get, 0.91 for the wallet and 0.86 for a transfer. That build also had the allocator's new setting.

A write now allocates 0.01 times on a replica, which `tests/hostile/allocations.rs` checks.

### What was weighed

| Design | Why not |
|---|---|
| An index over *runs*, each with a batch's ids, ranks and bitmaps of states | One open write would keep its whole run in memory, so survivors need repacking. And each lookup of a key that has a top needs a third trip to memory, for the run |
| One ring of rows, with an index over it | Its memory grows with the writes of twelve seconds, and not with their keys. It gains only if most keys are rewritten, since new keys' cells lie side by side anyway |
| A shared record for a column's promises | It saves about one cache line a key, and needs a second form of each rule in `queue.rs` |
| Boxing a queue's rare fields | The same gain, for edits to every rule |

These were weighed on paper, by counting trips to memory.

### A wrong guess

A top's header is copied when the top leaves the table, if its batch is still in memory. [That was thought](bugs/header-leaves-with-its-top.md) to be rare on a voter. But the minimum ballot passes a top after 8 to 10 s, and a batch stays for 10.
So at light load nearly every header was copied, which took 3 to 4% with the page faults of a queue that doubled in size for a few entries too many. A large table's sweep now waits until the batch has gone, and the queue makes room before it grows. That line fell to 0.6%.

## Forwarded votes

Counting messages showed what no profile had. Under the light wallet, **a replica asked for the votes of 72% of all batches**, and under light payments for half. Each time cost a message to the writer, 1.3 kB back in a packet of its own, a wake-up, and a certificate for every key that had been watched in the last ten seconds.

| Cause | Fix |
|---|---|
| A watch had the votes of all its key's writes fetched for a second, in case another came | That is gone. A watch fetches the present top's votes itself |
| Any waiting watch caused a fetch, even if the write was below the ballot that it wanted | Only a write that would serve it does |
| A queued put's watch outlived its turn, and was then served with its own write | It ends with the turn. A read's watch from the same session stays |
| Every read of a single key was sent the key's last certificate, of 1.7 kB | It is not if the top has passed that |

| One replica, each second | Before | With the first fix | With all four |
|---|---|---|---|
| Light wallet: batches, and votes that were forwarded | 142, 106 | 122 to 147, 42 to 63 | 160 to 168, 10 to 15 |
| Light payments: the same | 80, 41 | 78 to 83, 31 to 48 | 33 to 69, 0 to 1 |

The last figure for payments is from the trial that follows. Taking in and showing votes had been 3.5% of a replica's CPU on the light wallet with eight gateways, and 7% on the pipelined wallet, apart from their packets.

It was also tried that a put which waits alone watches nothing. That left one or two fetches a second. But the tests and the simulator reach absorption mostly with one waiter, so they would have stopped testing it.

Two more kinds of packet came to light in the same way.

- **Votes that are left behind.** A client with no operation under way sends its last votes unasked, since it may be about to exit. Once attempts moved in step, a gateway had none for an instant after most batches. Light payments then sent a replica 0 to 165 such messages a second, among about 400 turns.
  Waiting a moment would fail a command that exits at once. The test should be whether any caller is left, which the client's state machine does not know.
- **Turns that are left.** A payment's `Leave` went out with the next lookup's time, and with an empty lookup. [Sending it with the writes beside it](../experiments/leaves-with-the-writes.patch) passes its test. But payments had meanwhile come to leave a third as many turns, and two runs showed no gain beyond the noise.

## Codecs and hashes

| Change | Gain |
|---|---|
| A batch sends a ballot only when it differs from the last, and packs a header's tags in one byte | 32 of a write's 440 B |
| A lookup's values are decoded into one allocation, and a trail without an iterator | Decoding headers fell from 1.5% to under 0.4% |
| A hash gathers short fields before it calls the library | Within the noise |
| Ballots compare as two numbers | Not measured alone |
| A client's request polls only its acceptor, and not the whole pass | Within the noise |

A write of 300 B takes nine blocks of SHA-256: six for its ciphertext, two for its fingerprint and one for its share of the tree. These are ns for one message, at best, in a loop over 256.

| Bytes | `sha2`, in pieces | In one piece | Two hashers in turn, a block at a time | Eight | `tape-sha256` 0.2.2, in 32 lanes |
|---|---|---|---|---|---|
| 49 | 61 | 61 | 61 | 62 | 25 |
| 105 | 107 | 87 | 88 | 89 | 36 |
| 365 | 253 | 234 | 200 | 200 | 90 |
| 2,000 | 1,207 | 1,178 | 910 | 913 | 351 |
| 16,384 | 9,541 | 9,586 | 8,126 | 7,288 | 3,126 |

Taking turns would save 0.7% of a replica, and lanes 4% of a whole `SET`, both by calculation.
No well-kept library hashes messages of any length in lanes. `hashtree` takes only 64 B, and aws-lc has no such code. `tape-sha256` is young, has no audit, and would run unsafe code on lengths that clients choose, under every fingerprint. So it stays out. An earlier trial of it, in [the tuning patch](../experiments/tuning-after-0.4.0.patch), saved 1 to 7% of the servers' CPU on puts.

## Signatures

A replica checks each batch's signature, and signs once for each commit. That is 5.6% of its CPU at light load, and 2% at saturation. A lone check takes 26 µs, or 22 with the key already decompressed. In a batch of two, four or eight by one signer it takes 19, 13 or 10.

| Idea | Why not |
|---|---|
| Skip the check for a batch that comes over its signer's own session | The session shows who wrote it, but only to this member. A tenant could have a bad signature accepted by a few honest members, in place of their old tops. Nobody else could take that write as a parent or copy it, and no lower one would be current. So with f silent members the key, and every merge, would wait for ever |
| Check after the vote, with later batches | The same, since the old top is gone by then |
| Let f+1 members check for all | That takes a round among them before each vote |
| Keep each writer's key decompressed | It gains 0.3%, and the library's batches can't use it |

## What stands between this and the model

These are shares of a saturated `SET`, afterwards.

| Line | Share | Why it stays |
|---|---|---|
| Hashing | 10% | The SHA instructions wait for each other within one message |
| Accepting | 6% | A cell, a promise, the write itself and a replaced header are each cold. 1.6 points are that header |
| The old value | 3% | A `SET` reads it, with one system call for the group |
| The store's index, for a column | 1.5% | One trip to memory for each key |
| Prepares, landing, finality, forgetting | 7% | About one trip to memory each |
| Decoding | 2.4% | One copy into memory that stays for up to ten seconds, and so is cold |

At light load no function of these has over 1%. Each turn begins with cold caches, so only fewer turns help.

## Checks

`acceptor/tops/tests.rs` compares the table with one that forgets nothing, also at a size that needs several slices, which no simulated run reaches. The 28 mutants that were moved, added or near the change are caught. One escaped at first, since the sweep repeated the rule for when a top may leave.

| New seeds, on f20634ec | Failed |
|---|---|
| 5,000 from 61000000 | None |
| 1,500 from 61100000, with `--eras` | 61100435, in which a switch did not end. A newcomer waited for two undecided keys of the hostile namespace. It was not traced further |
