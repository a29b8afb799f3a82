# Collections in one record

## The problem

A wallet that was written for Redis keeps accounts in hashes, history in lists and limits in sorted sets. On 0.3.0, 152 of the 1,358 tests that we run from Valkey's suite passed.
Servers see only ciphertext, so every command must run in the client, and it must do the same in a plain call, `MULTI`, a script and the library.

## One function for each command

`quorate-commands` has one table. Each row gives a command's arity, keys and flags, and a pure function of its keys' *cells*. A cell holds one key's content while commands run on it.

- **Arguments are checked as the function runs,** as in Redis, where the order of errors shows: `LINDEX` of an absent key ignores a bad index. So a syntax error costs a round. The old string commands still parse first, since the gateway must know which writes are blind.
- **A reply's room** used to be computed before a write, and each action then ran twice. That can't be done for `LPOP 100`. A batch now keeps its replies, and runs again from the start only if one does not fit.
- **`INCRBYFLOAT` uses 80-bit arithmetic in software.** With doubles, 0.1 and 0.2 don't make Redis's 0.3.
- **A write whose goal holds still writes,** such as `SREM` of an absent member, or an earlier `SADD` of unknown outcome could land after it. The price is that it disturbs a `WATCH`.

## The encoding

It is a layout byte, a count, and entries of length-prefixed items in a fixed order. `collection/format.rs` has the grammar, and a test pins it. Only the first row was built.

| Option | For | Against |
|---|---|---|
| **Entries in order, indexed when opened** | One byte an item. One pass checks everything and copies nothing. A change moves 8-byte spans, and encoding copies runs of them | Each read takes that pass |
| A stored table of offsets | A lookup without a pass | Two or three more bytes an entry on every replica. Checking the order takes the pass anyway, and so does decrypting |
| Decoding into a `BTreeMap` | The least code | An allocation or a reference count for each entry, twice for each write |
| A sorted set with a stored order by member | No hash table when opened | Up to three more bytes a member, and a second order to keep canonical |
| A record for each field | No limit on size | Every insert is a transaction |

Names ascend by length and then by bytes, so sets of whole numbers come out as in Redis. A hash does not keep the order of insertion, which would give one hash many encodings. [Long lists](long-lists.md) have another layout.
The fuzzer ran 2.3 million cases of any bytes and any commands, and found nothing.

## Many commands on one key

One connection's burst shared a cell from the start. But the client's thread merges the updates of different callers as functions from bytes to bytes, so each of 50 callers copied, indexed and encoded the whole value.
That was the worst gap to Valkey, and a burst of 500 library calls on a large list failed as overloaded.

A cache of the last decoded collection would have saved only the indexing, and none of the copies. So `collections/combiner.rs` makes one update of the commands that wait, with one cell. Its first version [gave stale answers](bugs/command-joins-an-update-that-has-begun.md).
Merged transactions and scripts still decode once each.

These are writes a second by 50 callers on one key, with f = 3 and three liars, on a quiet 32-core machine. Each cell is the median of three runs, and their range.

| Key | Each caller decodes | With the combiner |
|---|---|---|
| A hash of 40,000, through a gateway | 563 (488 to 610) | 1,107 (979 to 1,149) |
| A list of 40,000 | 840 (818 to 876) | 1,196 (1,033 to 1,204) |
| A set of 40,000 | 644 (567 to 658) | 1,147 (1,082 to 1,171) |
| A sorted set of 40,000 | 356 (351 to 370) | 962 (934 to 1,099) |
| A hash of 10 | 8,220 (7,487 to 8,740) | 7,712 (7,312 to 9,340) |
| A hash of 10, through the library | 8,250 (7,541 to 8,559) | 13,549 (12,742 to 14,357) |

A lone write was unchanged, at about 3 ms for 10 entries and 24 ms for 40,000, and so was a gateway's pipeline. The library's burst of 500 on a hash of 40,000 went from 530 to 4,700 a second, in single runs on a busy machine.
The first combiner was faster still, since a burst needed only one update, but it was wrong.

A lone write is bounded by its rounds and two fsyncs while the collection is small, and by sending the record to every replica once it is large. [Pages](long-lists.md) ended the second for lists.

That leaves hashes, sets and sorted sets of 40,000 as the worst gap to Valkey: 50 writers get 15 to 40 times less done. On the core of ballots a write of such a hash took 47 ms of the cluster's CPU, and one of a string of that size 48 ms. So only several records could help.
That was not built, since `HSET` must read its field's page, which doubles its rounds. A sorted set's table of members adds 1.4 ms to a read.

## What Valkey's suite says

969 of the 1,358 pass on the core of ballots. The others were sorted by their messages, with a script.

| Cause | Tests |
|---|---|
| `FUNCTION` and `FCALL`, with which the suite repeats its tests of scripts | 166 |
| Commands that block | 137 |
| Other commands that are missing, such as `DUMP` and subcommands of `CLIENT` | 40 |
| Scripts: `BUSY` and `SCRIPT KILL`, memory and replica settings, `INFO`'s counters, and Luau's wording of errors | 22 |
| `MULTI`: `BUSY`, `CLIENT` or `AUTH` inside it, and the refusal of commands after an unknown one | 10 |
| Limits, such as that on a value's length | 4 |
| They depend on an earlier test that failed, on import mode or on `INFO`'s counters | 6 |
| They hung, or were not reached | 4 |

## What the differential test found

Random commands, 15% of them with a mistake, showed four differences in the order of errors, which were fixed. Three others are Valkey's own, and the test avoids them. Once a sorted set has its large encoding, a negative offset in `LIMIT`
gives members where the small one gives none, and `ZSCAN` prints 17 digits. `MEMORY USAGE` counts a key that has expired. The test fails if the gateway lists a command that it has not compared.

## Listing

A scan's position is too large for a 64-bit cursor, so a cursor is a random number below 2^53 for which the gateway keeps one. Keeping only the running scan would have made a lost reply skip a page, and let abandoned cursors hold threads.
So the position is what counts, and four paused scans are a cache. `KEYS` and `DBSIZE` could have used a snapshot, but that holds the namespace's writes, which is too much for a command that tools send unasked. 
On two busy cores a `SCAN` of 1,000 keys took 50 ms, and one of 800,000 took 8 s, beside Valkey's 1.5 s. Flushing them took 64 ms and [59 s](bugs/repeated-flush-never-ends.md), beside 0.07 s, since each key is a write.

## Wrong guesses

- That a command on a collection should end a given-up write, as a conditional `SET` does. It made two stalled pipelines drop each other's `RPUSH`es, and [was taken out](given-up-writes.md).
- That reading `get_versioned` and `expire` once was enough. Both were rewritten while kinds were being added, and then showed or misreported a collection. One test now tries every call for strings on a list.

## Figures by kind, through the gateway and the library

`bench/collections` gave these figures for one key with entries of about 22 bytes, with f = 3 and three liars. Valkey synced each write. Each cell is the range over the kinds and over two runs, on two cores of a busy machine.

| Key | Through | Read, ms | Write, ms | 50 writers, a second | A pipeline of 500, a second |
|---|---|---|---|---|---|
| A string | The gateway | 0.57 to 1.2 | 7.8 to 8.8 | 3,100 to 3,600 | 46,000 to 53,000 |
| A string | The library | 1 to 1.3 | 8.6 to 15 | 1,600 to 2,200 | 9,600 to 13,000 |
| A string | Valkey | 0.02 to 0.05 | 2.4 to 2.9 | 10,000 to 15,000 | 53,000 to 72,000 |
| Any collection of 10 or 1,000 | The gateway | 0.66 to 2 | 5.6 to 26 | 1,100 to 3,600 | 25,000 to 67,000 |
| Any collection of 10 or 1,000 | The library | 0.95 to 4.1 | 6.5 to 110 | 560 to 3,400 | 2,300 to 25,000 |
| Any collection of 10 or 1,000 | Valkey | 0.01 to 0.07 | 1.2 to 3.7 | 7,500 to 14,000 | 40,000 to 140,000 |
| A hash, set or sorted set of 40,000 | The gateway | 3.5 to 10 | 40 to 76 | 250 to 630 | 5,700 to 13,000 |
| A hash, set or sorted set of 40,000 | The library | 4.6 to 11 | 55 to 100 | 350 to 600 | 3,400 to 4,500 |
| A hash, set or sorted set of 40,000 | Valkey | 0.01 to 0.24 | 2.3 to 3.8 | 8,500 to 11,000 | 58,000 to 130,000 |
| A queue of 40,000, pushed and popped | The gateway | 1.7 to 2.6 | 8.1 to 22 | 1,100 to 2,300 | 9,700 to 21,000 |
| A queue of 40,000, pushed and popped | The library | 2.4 to 2.5 | 11 to 14 | 1,600 | 3,200 to 4,500 |
| A queue of 40,000, pushed and popped | Valkey | 0.02 to 0.18 | 2.8 to 2.9 | 10,000 to 11,000 | 90,000 to 91,000 |
| A list of a million, appended to | The gateway | 1.6 to 2.6 | 9.7 to 14 | 790 to 2,300 | 14,000 to 23,000 |
| A list of a million, appended to | The library | 2.1 to 2.3 | 9.9 to 14 | 1,400 to 1,900 | 11,000 |
| A list of a million, appended to | Valkey | 0.03 to 0.15 | 2.1 to 3.5 | 11,000 to 13,000 | 42,000 to 79,000 |
