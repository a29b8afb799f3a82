# Transactions

This is the design of releases 0.2.0 and 0.3.0. [A design of three rounds](commits.md) has replaced it.

## Problem

A transfer took 15 rounds and a recovery routine in Ledgerline, and a crash between its debit and its credit left money that nothing found.
Transactions had to work beside blind puts, which never look at a key, and without showing replicas which keys belong together.

## Where the decision lies

These were weighed on paper.

| Option | Why, or why not |
|---|---|
| In one of the transaction's keys, as in Percolator, or implied by its intents | A put erases it, and the other keys roll back |
| A status record for each transaction, as in Cherry Garcia | Each would leave a tombstone for ever |
| Replicas check conflicts, as in Basil and TAPIR | It saves rounds, and shows servers every read set and write set |
| **256 reusable status records under hidden ids** | Chosen. An abort raises the record's count, which stands in for all the entries that are gone |

## Choices in the code

| Question | Answer |
|---|---|
| Who polls the work that outlives a call? | An executor on the client's thread. It sees every result, so gets, updates, queues and scans needed no change to meet an intent |
| How does an update get past an intent? | It writes nothing, waits for the decision, and starts again behind a cleanup, in the same instance. One function replaces intents, and its prepare always follows the decision |
| What do a function's reads do at an intent? | They take the old value. The lock or the validation checks it anyway, and an exact get would have to check all the keys of a merged transaction |
| A key that is only read, and has an intent? | It is locked too, which replaces a third kind of read |
| When may a client lock a hot key again? | After its own cleanup. Sharing that instance would save 3 rounds of 9, and would starve every other client |
| Plain wait-die? | No, since a young batch would give up hundreds of locks whenever it met the hot key. It gives way if the holder's entry lists a key that it has, or after 8 rounds |
| How does a multi-get learn that a rotation dropped a mark? | From the generations in the versions that it has read, so it needs no decree |

## Measurements

`bench/transfers`, with ten replicas, three liars, two gateways and two client processes on six cores of a busy machine. Each figure is one run of 4 s, without LTO.
A transfer has five keys, and two of its values have 300 B. etcd 3.5.16 has three members, and gets one `Txn` to read and one to compare and write.

| Run | In flight | Transfers a second | For each CPU-second | Median |
|---|---|---|---|---|
| Alone, on loopback | 1 | 100 | | 9.5 ms |
| etcd | 1 | 263 | | 3.7 ms |
| Alone, 40 ms away | 1 | | | 303 ms, which is 7 rounds |
| A million accounts | 512 | 1,510 and 1,759 | 299 and 328 | 338 and 289 ms |
| etcd | 512 | 6,036 | 1,121 | 80 ms |
| A million accounts | 4,096 | 1,018, with 21 errors | 230 | 3.9 s |
| One merchant | 512 | 2,802 | 608 | 176 ms |
| etcd | 512 | 44 | 8 | 3.1 s |
| One merchant, four clients | 2,048 | 2,550 | 555 | 758 ms |
| One merchant, 40 ms away | 1,024 | 574 | 350 | 1.7 s |

A transfer is 12 updates and 8 gets. On the same build a get and swap costs 105 µs, so the roofline is about 1.3 ms, and a transfer costs 3.1 ms. A merged one has
8 updates and costs 1.6 ms. The rest is probably the status records, which hold every running entry and are written whole. That is the next thing to mend.

After a client was killed 40 ms away, a settle of its hot key took 219, 496, 1,010 and 1,115 ms. Of that, 270 ms is the command's own time.

### Rivals

Each rival is a few lines of `experiments/transactions/rivals.patch`, which applies to `921f800`, and the variable `RIVAL` picks one. They ran in turn on one cluster, for 3 s each, in the development profile.

| Design | Alone | 512 on a million accounts | 32 on 100 accounts |
|---|---|---|---|
| **Locks in parallel, and the younger gives way** | 11 ms | 1,475 a second, 282 a CPU-second | 320 a second, p99 279 ms |
| Two-phase locking in the order of ids, which can't deadlock | 26 ms | 1,189 and 237 | 101, p99 1,589 ms |
| Group commit: 16 attempts a client, and all that wait are merged | | 2,152 and 420 | 341, p99 264 ms |

Ordered locks lose even under contention, since each key is held for more rounds. Group commit gains 46%, and is not adopted yet: a stalled group
would take all 16 places, and fail the members that never needed it.

Merging is what makes a hot key work. With 32 transfers in flight to one merchant, two clients make 646 a second, and 32 clients, which can merge nothing, make 16.
The likely cause is that a waiter gives up its turn in the replicas' line, so all of them queue again at each decision. Keeping the turn was not tried.

Through two gateways, as `MULTI`, the merchant takes 2,380 transfers a second from 512 connections. From a few pipelined connections it took 88, because a connection's commands on one key run in order.

### What single-key calls pay

In a profile of gets, the executor and the envelope take 0.8% of all CPU, or 1.5% if every hash table is theirs. In one of swaps they take 0.3%. Padding makes the ciphertext of a 16 B name and a 300 B value
392 B in place of 360. Four classes for each doubling would make it 424 B, so there are eight. The CPU of those 32 B was not measured by itself.

## Checking

The checker of single keys can't be used, since a transaction ties keys together. The new one is a plain search over all the accounts, which is enough for the simulator's 30 calls.

Runs of the whole cluster make under one commit a seed. So the same executor and calls also run on registers, where a seed has three commits and costs 1 ms. That model catches
20 mutants, the slowest at seed 1,447. Two escaped 100 s of it:

- Validating a read by its value needs a change, its reversal and a put inside one attempt. A test on a real cluster checks the rule directly.
- Locking again after a lock of unknown outcome seems harmless here. It matters only if an update can prepare on an intent before it learns the decision, and none does.
  So a direct test catches the mutant `locked-twice`. [The rule that a writer prepares again](simulator-excuses.md#three-rules-of-transactions) has a mutant too.

**The model found one fault, at seed 14.** A transaction that met an older, crashed one gave way after 8 rounds and began again, so it never waited long enough to abort it.
It now waits for the holder after it has given up its locks.

**The chaos test showed another.** Snapshots of 24 busy keys took seconds. Whoever aborts a transaction also cleans up its intents, so the victim failed in validation,
took that for a conflict, and never raised its patience. With that mended, a round of the test took about 20 s in place of 45, on a machine whose load also varied.
