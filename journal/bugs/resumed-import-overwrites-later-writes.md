# A resumed import put old values over later writes

**Found by** an independent tester of backups, a model, on 562c375.

## How it showed

An import stopped, the application swapped an imported balance from 100 to 25, and the import was run again. It exited with 0, and the balance was 100.
There were two routes.

1. Any imported key had expired or been deleted. The import took one absent key for proof that its work was undone, and started anew.
2. The key was put after the last checkpoint. That trailed by up to 2 s, and all later lines were put blindly. In one run 21,829 keys were in, and the checkpoint covered 9,092.

An old or damaged checkpoint, an edited line, and a later line of a key that had been kept did the same.

## Cause

The checkpoint recorded what was surely put, and everything else counted as surely not put. "Start anew" was taken for the safe answer, which it is for an export and is not for a writer.

## Fix

The checkpoint is now written ahead. The import works in batches of up to 32,768 lines. It reads the version of each key and a keyed hash of its value, saves those, and only then puts the batch.
A resumed run judges each key of that batch (`bulk/import/resume.rs`):

| The key now | Verdict |
|---|---|
| Holds the line's value, or is absent and the line's deadline has passed | Done |
| Has the version that was noted | Nobody has written it, so it is put |
| Holds some other value | Somebody wrote it. It is kept and counted, and its later lines are skipped |
| Is absent or holds the noted value, and its version shows no put since | It expired, or was settled or rotated, before the import came to it. It is put |
| Is absent or holds the noted value, after a put | It stops. An application's delete and an undone import look alike |

It never starts anew by itself. `--keep-changes` answers the last row, and deleting the checkpoint puts every line. The limit of an hour is gone for imports, since all that the checkpoint claims is checked.
A checkpoint of 0.2.0 does not say how far its run got, so it stops too.

The first version of this fix took any change of version for a write. An independent tester of the fix, a model, let the old values expire, or rotated the data key, between two runs. The import then
asked for `--keep-changes`, and left out up to 20,000 lines that nobody had written. A put always changes a version's counter, and one rotation keeps that counter as its tag, so the version does show whether the import's put landed.

| Rejected | Why |
|---|---|
| Keep a key whose version is later than the run's start | An update keeps its put's counter, the import's own puts are later too, and a rotation resets counters |
| Note only how far the run may have got, and stop at any key there that differs | An import over existing keys would stop at almost every resumption, and neither answer would be right: some keys are not yet put, and some are written since |
| Put absent keys again | That undoes a logout |
| Keep absent keys, and count them | An import that was undone by hand then exits with 0 and no keys, as in 0.1.0 |

## Tests

The four `a_resumed_import_*` tests of `quorate/tests/commands/reruns.rs` run on real processes, and fail on 562c375, but for the one on expiry and rotation, which fails on the first version. To end a run inside a batch with no race, one gives the first run a reader's credential, and makes its puts by hand.
Three older tests and the careless operator expected a silent new start. They now expect the refusal, delete the checkpoint, and check what they checked before.

## Cost

An import of a file reads each key before it puts it. For a million values of 300 B at f = 3 with three liars, on 32 cores (`STEPS="backup restore" SIZES=1000000 bench/bulk`, alternately):

| Build | Seconds | Client's MiB |
|---|---|---|
| 562c375 | 6.98, 5.90, 5.77 | 124 to 134 |
| With the fix | 10.03, 10.51, 11.44 | 153 to 164 |

That is 0.56 of the rate. Reads and puts do not overlap, and at most 2,048 reads are in flight, so a distant cluster pays more. At a round trip of 65 ms, a million keys of 30 B took 87 s against 10 s on 0.2.0, in one run each on six busy cores. An import from a pipe can't resume, and is unchanged.
An import now also waits for a key that a transaction has locked.

## What is left

Two rotations between two runs hide the import's put of a key that had had no put in its generation. If an application also deleted that key or wrote its old value back, the import can't tell whether it has put the line, so it stops and asks.

A killed run's own puts have an unknown outcome, like any client's. One that lands late can replace an update that was built on the older value.
