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

### One table, and runs

A second profile, by instruction, showed why that had gained so little. **Every line of memory that a turn touches at random is a miss, even in a table of 64 kB,** because a replica that shares its cores has lost its caches whenever it wakes.
A line costs about 10 ns if it is prefetched with others, and 60 to 100 if not. A write still touched a table of promises with entries of 200 B, a counting filter, a list of openings, and its cell three times.

| Part | Before | Now |
|---|---|---|
| An unopposed promise | A whole queue in a second table | Four bytes of the key's cell, which name a *column*: the one turn that up to 64 keys of a request share |
| Anything else that happens to a key | The same queue | The key gets that queue, with its column's turn, and keeps it until it is idle |
| Whether a top is open | A field of its cell | A bit for its serial. A batch's tops have adjacent serials, which are its *run* |
| Finality | A visit to each cell and to the filter | Clearing the run's bits. A write that a higher one has replaced needs nothing |
| The minimum passes | Hash and probe every key that was written | Look at the words that still have a bit |
| The filter of keys that are not at rest | 16 bits a counter, lowered for each key | One bit each, and refilled from the open serials once half is stale |
| A promise's fingerprint | From the store's index | From the cell, if the key was written lately |
| A batch's ids and ranks | Copied from its writes as it landed, when they were cold | One dense list, made while it is hashed |

The objections in the table above fell away. A run holds four bytes a write and ends when the minimum passes it, so no survivor is repacked. A column asks `Scene::grants`, which the queue's own rules are made of, and stands for `Queue::with(turn)` wherever a rule reads it.
A run is not used once any top has been lowered since it began, or once the minimum has passed one of its ballots. Its writes are then looked up one by one.

Both builds ran at once on eight cores. Cells are ns on one honest replica, before and after, from call graphs. Each change has lines of its own. The later build had the larger figures in lines that had not changed, by about 15%.

| Change | Lines | `SET` | Payment |
|---|---|---|---|
| Columns | Prepare and accept | 636, 436 | 3,175, 2,870 |
| Runs, with the dense list | Land, finality and forget | 383, 160 | 2,421, 1,456 |
| A promise's fingerprint from its cell | The store's index | 159, 98 | 594, 849 |
| A batch's size is summed once | Staging | 186, 135 | 1,668, 1,435 |
| [Lanes](hashing-in-lanes.md) | Hashing | 979, 590 | 8,818, 7,215 |

So they save about 0.9 µs of a `SET`'s 10.6 in that crowded run, and 2.9 of a payment's 101. Payments gained nothing from the cell's fingerprint, on about 40 samples.

The first version gained half of what it should have. It had stopped prefetching the two tables that were now small, and each cost 50 ns a write.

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
No well-kept library hashes messages of any length in lanes. `hashtree` takes only 64 B, and aws-lc has no such code. `tape-sha256` is young, has no audit, and would run unsafe code on lengths that clients choose, under every fingerprint. So it stays out, but [another library has since come in](hashing-in-lanes.md). An earlier trial of it, in [the tuning patch](../experiments/tuning-after-0.4.0.patch), saved 1 to 7% of the servers' CPU on puts.

## Signatures

A replica checks each batch's signature, and signs once for each commit. That is 5.6% of its CPU at light load, and 2% at saturation. A lone check takes 26 µs, or 22 with the key already decompressed. In a batch of two, four or eight by one signer it takes 19, 13 or 10.

| Idea | Why not |
|---|---|
| Skip the check for a batch that comes over its signer's own session | The session shows who wrote it, but only to this member. A tenant could have a bad signature accepted by a few honest members, in place of their old tops. Nobody else could take that write as a parent or copy it, and no lower one would be current. So with f silent members the key, and every merge, would wait for ever |
| Check after the vote, with later batches | The same, since the old top is gone by then |
| Let f+1 members check for all | That takes a round among them before each vote |
| Keep each writer's key decompressed | It gains 0.3%, and the library's batches can't use it |

## What stands between this and the model

The goal was 3.5 µs for a `SET`, and it was missed. These are ns on one honest replica, in the `quick` profile with call graphs being recorded, from one run on eight cores beside a busy machine. The model's figures are a tenth of its ten replicas'.

| Line | `SET` | The model | Transfer | Payment | Why it stays |
|---|---|---|---|---|---|
| Hashing | 542 | 820, with signatures | 5,270 | 7,757 | The lanes take 190. The rest is cold memory, and lengths that are rare in their batch |
| Signatures | 221 | | 2,065 | 3,382 | One check for each batch, and one signature for each commit |
| Decoding, staging, accepting and landing | 500 | 240 | 4,543 | 6,477 | A write has about 700 B that stay for seconds, and so are cold |
| Replaced headers, and forgetting batches and tops | 128 | 0 | 714 | 1,449 | The model has no preempted callers |
| Prepares, the index, and the column of answers | 482 | 140, with the next | 5,229 | 4,088 | A bucket and a cell for each key. Transfers' new keys also grow the table, which takes page faults |
| The old value | 330 | | 133 | 1,541 | A `SET` [carries on its cutoffs](rows.md), so one member reads it with a system call |
| Receipts, finality and repair | 446 | 0 | 2,814 | 5,211 | The model has no liars and no repair |
| TLS, sockets and waiting | 1,026 | 360 | 7,230 | 15,527 | They are paid for each packet, mostly in the kernel |
| The rest of the loop | 252 | 90 | 1,925 | 4,309 | It is paid for each request and turn, with cold code |
| The disk's thread: encoding and the index | 1,016 | 190 | 10,737 | 11,544 | See [the store's entry](store-under-puts.md) |
| The same: writes and syncs | 868 | 220 | 11,500 | 13,046 | They are paid for each commit, and for each new page |
| Compaction | 722 | 0 | 1,624 | 13,986 | The model never frees space |
| **All** | **6,537** | **2,060** | **53,782** | **88,538** | |
| A liar's process, apart | 8,030 | | 71,600 | 88,000 | |

The acceptor, the columns and hashing are now 30% of a `SET`, so no further work on them alone can reach the goal. These were tried or weighed, and left.

| Idea | Why not |
|---|---|
| One `Leave` for a column | Releasing a column's promise now takes one probe. All requests about single keys were 1.3% of a replica under payments |
| Keep a batch in its encoded form, and decode a write on demand | By a count of cache lines it saves 110 to 250 ns. But everything that holds a write would have to change |
| Keep every header from its arrival, and copy none when it is replaced | It saves about 60 ns. But a burst of new keys would push out the headers of the contended ones |
| Drop a batch's ciphertexts sooner | It saves page faults only in a replica's first seconds, and old values would then come from the disk |
| Check a vote's signature only when its certificate is needed | Signatures were 5.5% of the gateways at light load on four groups, which is 1.3% of all. A liar could then leave a saved write without a certificate |
| Map the program's code with huge pages | A patched binary had 18 MB so mapped. Side by side it cost 0.97 of the other for a `SET`, and 1.01 and 1.04 at light load |

## Checks

`acceptor/tops/tests.rs` compares the table with one that forgets nothing, also at a size that needs several slices, which no simulated run reaches. The 28 mutants that were moved, added or near the change are caught. One escaped at first, since the sweep repeated the rule for when a top may leave.

A repeated prepare could at first [be shown a top that had not landed](bugs/promise-names-an-unlanded-top.md).

`columns_and_runs_act_as_single_keys_do` gives two acceptors the same random history. In one, every key has a queue and becomes final by itself. They must say and store the same.
Of the mutants that moved or came with that, one escaped and was removed. It let another top come between two of a run's, which no history can cause: a write that waited is below the one that frees it.

A liar's merges are bounded by [its ration](churning-peers.md). `a_follower_that_keeps_starting_again_waits_while_there_are_clients` gives each merge a new incarnation and session, and the mutant `ration-never-ends` guards it.

| New seeds | Failed |
|---|---|
| 3,000 from 73000000, on c9f9a3e7 | None |
| 5,000 from 61000000, on f20634ec | None |
| 1,500 from 61100000, with `--eras` | 61100435, in which a switch did not end. A newcomer waited for two undecided keys of the hostile namespace. It was not traced further |
