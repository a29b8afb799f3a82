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

Names ascend by length and then by bytes, so sets of whole numbers come out as in Redis. A hash does not keep the order of insertion, which would give one hash many encodings. Other values of the layout byte are left for lists of several records.
The fuzzer ran 2.3 million cases of any bytes and any commands, and found nothing.

## Many commands on one key

One connection's burst shared a cell from the start. But the client's thread merges the updates of different callers as functions from bytes to bytes, so each of 50 callers copied, indexed and encoded the whole value.
That was the worst gap to Valkey, and a burst of 500 library calls on a large list failed as overloaded.

A cache of the last decoded collection would have saved only the indexing, and none of the copies. So `collections/combiner.rs` makes one update of the commands that wait, with one cell. Its first version [gave stale answers](bug-command-joins-an-update-that-has-begun.md).
Merged transactions and scripts still decode once each.

These are single runs of the library on three cores of a busy machine, with f = 1. The machine was quieter for the second, as the lone write shows, so about 1.6 times of each gain is noise. [The manual](../docs/collections.md#what-a-collection-costs) has the figures of the final code.

| A hash of 40,000 fields | A lone write | 50 writers | A burst of 500 |
|---|---|---|---|
| Each caller decodes | 26 ms | 390 a second | 530 a second |
| The first combiner | 16 ms | 2,800 a second | 32,000 a second |

A lone write is bounded by its rounds and two fsyncs while the collection is small, and by sending the record to every replica once it is large. Only lists of several records can change the second.

## What Valkey's suite says

953 pass.

## What the differential test found

Random commands, 15% of them with a mistake, showed four differences in the order of errors, which were fixed. Three others are Valkey's own, and the test avoids them. Once a sorted set has its large encoding, a negative offset in `LIMIT`
gives members where the small one gives none, and `ZSCAN` prints 17 digits. `MEMORY USAGE` counts a key that has expired. The test fails if the gateway lists a command that it has not compared.

## Listing

A scan's position is too large for a 64-bit cursor, so a cursor is a random number below 2^53 for which the gateway keeps one. Keeping only the running scan would have made a lost reply skip a page, and let abandoned cursors hold threads.
So the position is what counts, and four paused scans are a cache. `KEYS` and `DBSIZE` could have used a snapshot, but that holds the namespace's writes, which is too much for a command that tools send unasked. No listing command has been timed on a large namespace.

## Wrong guesses

- That a command on a collection should end a given-up write, as a conditional `SET` does. It made two stalled pipelines drop each other's `RPUSH`es, and [was taken out](given-up-writes.md).
- That reading `get_versioned` and `expire` once was enough. Both were rewritten while kinds were being added, and then showed or misreported a collection. One test now tries every call for strings on a list.
