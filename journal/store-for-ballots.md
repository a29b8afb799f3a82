# The store under ballots: states, erasures and drops

## The problem

The store was built for records that only rise and never go away. At a start a key's last record in the log wins, and compaction takes the emptiest segment. So if a tombstone were dropped, and its segment compacted, the
value that it deleted would return from an older segment, below the watermark and therefore final. After a loss of power that would happen on many members at once.

[The new core](ballots.md) also needs each top's header, its state across restarts, and a bound on its ballot, from an index that has no spare bit. The contract is `storage/writes.rs`. The old core had to go on running on the same code.

## The format only adds

`log-3` has three additions, each of which is absent from what the old core writes: a value whose header is a write's, marks after a frame's notes, and wider entries in the summary of a segment that has a write.
So a file of `log-2` is a file of `log-3`, there is one decoder, and the upgrade is the renaming of the format file. The first plan was a new suffix for segments and a second decoder for frames, trailers and summaries.

The form is a code in the four bits that gave the length of a record's step. No writer chooses those, where it chooses every bit of a ballot. Inside the store a record is a write with `Header::of_record`, and only the old trait turns it back.

| A summary's entry | Bytes | |
|---|---|---|
| With only a discard time | 60 | A tombstone whose time has come, but whose ballot the horizon has yet to pass, would be read by every scan. With a grace of a day that is the usual case |
| **With the era, the counter in ticks of 1.05 s, and the discard time** | 68 | A scan reads only the writes within a tick of the horizon |
| With the exact ballot | 88 | No read ever, but a start reads 57% more than today, against 21% |

Only the chosen one was built. A single lookup has no entry at hand, so its bound is the highest ballot of its namespace in its segment.

## States are kept by position

| Option | Cost of making a batch of 64 final |
|---|---|
| A state in the value | Logs each value again |
| A note for each key | 1.6 kB, and a checkpoint of 12 MB at 500,000 open writes |
| A note for each batch's root | 24 B and a bitmap, but a moved or loose write has no batch, and a start must hash paths to find its root |
| **Two bits for each position, in sparse words of 64** | 24 or 48 B |

A position with neither bit is final, so old records need none. A frame holds whole words, which makes replay idempotent. Compaction must read a record's state under the lock, after it has encoded the record, so it splices the marks in ahead of the blocks.

## How a key stays gone

| Option | Why not |
|---|---|
| Keep an erasure until every older segment is gone, as Bitcask and LSM trees do | Cold segments are never compacted, so erasures would stay for ever, or force the whole log to be rewritten |
| Rewrite the older summaries with holes | The index does not know where a key's older records are, and a summary that is rebuilt from its frames would lose the holes |
| The design's: drop from the index unlogged, checkpoint the live bits every ten minutes, and retire a segment with a dropped key only behind a checkpoint | Compaction, which is the way out of a full disk, would wait for a file of up to 100 MB. A restart would have to repeat its drops before it answers. Erasures need a second mechanism |
| Keep the rule for dead tops, and apply it at each start | It needs exact ballots at a start, and a restore lowers the rule |
| **Log each erasure as a key and a position, repeat them in checkpoints, and fold them into a bitmap now and then** | |

An erasure says that no record of the key before a position counts. That stays true whatever is moved or retired, so compaction knows nothing of erasures, and a drop is just an erasure that the store works out for itself. It is durable before
it shows, so not even the tombstone returns. It ends at the dead top's own position, so a scan needs no check that the top is still current.

The bitmap needs no consistent instant, since a bit is only ever cleared, and only for a durable reason. It takes over from the erasures that were there before its first bit was read. It goes in whichever of two files the log
does not name, and a frame then names it with its checksum. A missing or wrong one raises the damage flag.

By arithmetic, 500 million keys have a bitmap of about 90 MB, which is saved once in 262,144 drops. That is 340 B a drop, or every six minutes at 60 million drops a day. A small store saves one for every 256th of its records that it drops.

Three traps turned up in the design, and each has a test and a mutant.

- A top may now be lower than the one that it replaced. If it is an old record, a rule for generations could drop it and spare the higher write beneath it. So storing a record over a top logs an erasure, and those rules never cover a write.
- A restore lowers a horizon while a scan may be under way. So the scan checks, under the lock, that the latest order still covers its own.
- The replica's marker counts only its commits, so damage to a drop's frame at the log's end would pass for a torn write. The store sets its own mark after such a frame.

## Room for a change stream

Every write of an update is logged whole and in order, also one that the same commit replaces. A block's proofs give each write's root and its index in the batch, so the root and the bitmap of what was accepted need no field.
A frame's marks follow its other fields and are optional, and further fields can follow them in the same way. A stream would need one, since nothing tells a frame of moved records from a commit. Nothing delays compaction for a reader yet.

## Costs

These are medians of four alternating runs of `measure DIR --rounds 3 --signers 8`, on an idle 32-core AMD EPYC virtual machine, with a million values of 300 B. Times are CPU.

| | Before | After | As updates |
|---|---|---|---|
| A commit, for each record, while loading | 1.91 µs (1.59 to 2.38) | 1.83 µs (1.59 to 1.96) | 2.23 µs |
| The same under overwrites | 1.08 µs (0.89 to 1.21) | 1.16 µs (1.04 to 1.22) | 1.61 µs |
| Compaction, for each record written | 0.73 µs | 0.75 µs | 1.01 µs |
| A fingerprint, whose code is unchanged | 345 ns | 373 ns | |
| A value | 1.44 µs (1.21 to 1.75) | 1.49 µs (1.25 to 1.77) | |
| A record with its proof | 2.21 µs (1.97 to 2.52) | 2.45 µs (2.13 to 2.62) | 2.44 µs |
| A cold start on two cores, by the clock | 234 ms | 223 ms | |
| Disk for a key, once loaded | 533 B | 534 B | 586 B |
| Index for a key | 48.6 B | 48.6 B | 48.6 B |

The old core's medians all lie within its earlier range. A record with its proof was slower in all four pairs, though so was the unchanged lookup. After these runs a lock was taken out of the read of a value.
As updates, each write is accepted and then made final. `entry` takes 385 ns, and `open_tops` 8 ms for 3,500 tops. Dropping 500,000 of the million takes 3.1 s and 2.0 CPU-seconds, with the compaction that runs meanwhile.
Five seconds later the log has 425 MB of its 846, and the index 50 B for each key that is left. Nothing was run at 500 million keys.

## What was checked

`tests/conformance/tops` runs random updates of both forms against a model, with restarts amid drops. It tears an update, kills a drop in every call that changes a file, checks the order of a bitmap's syncs, flips bits,
and drops keys on a full disk. `mutants/store.toml` has 26 mutants. No test found a fault in the store's new code, so the mutants are the evidence that the tests can fail.

Scylla's 21090 is tested only for the store's part, which is that a tombstone lasts until an update names it. The store takes any top, so it is the replica that must refuse the older value.

## What the switch did

The path of records is gone: `Commit::records`, the old feed, and the counters that bounded a namespace's versions. `Storage` now extends `WriteStore`, which is the part that passes need, and no read is in both.
`storage::memory` is the one store in memory for the simulator and the hostile tests. Only tests still give `Retain::From`, but stores of earlier releases hold such rules.

A transaction's lock holds two values, which is 5 kB more than the 21 bits of a value's length allow. A value that long is alone in its block, so its index there is zero, and the unused index 126 now stands for a 22nd bit.
A new code among the forms would have needed three codes, for records, writes and void values. No stored file changes its meaning.

A read in the background never reports a bad sector, since the page just stays out of the cache. Clients' reads fell back on a read that waits, but passes have none, and would have tried for ever.
So the store itself now waits for a read that has been repeated for 500 ms. `a_read_in_the_background_that_never_ends_is_made_to_wait` hangs without that.

A record that replaces another logs an erasure, so the two tests of room under steady overwrites now use writes, as replicas do.
