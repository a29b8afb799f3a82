# The change stream

## The problem

Nothing could follow a namespace, so notices and copies needed full exports.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where do changes come from? | A follower of passes that reads receipts and batches, or the lists that scans use, with a get of each key | Lists and gets. Servers needed one new field, and a get already deals with liars, intents and deadlines. Receipts would take fewer bytes, but need a peer's rights. Only this was built |
| When is a key read? | At any member's word, or at that of f+1 | At f+1, so a liar's ids cost nothing at once. A saved write is on that many honest members. Other mentions are read at a bounded rate |
| What is a cursor? | Each member's place in its log, or a watermark | A watermark. It outlives a lost disk, a move and a rotation. It trails the writes, so a resumed stream repeats some |
| What is a repeat? | A version whose stamp is below the cursor, or a write whose ballot is | The ballot. An identity write can decide a write long after the cursor has passed its stamp. The price is that a rotation repeats every key |
| How does it begin? | By listing from zero, or by a scan | A scan, which sorts ids on disk. Its cursor is vouched for first |

## Wrong guesses

Both were found on paper.

- **That a watermark of f+1 finished lists is a cursor.** An honest member may hold an undecided write above one that is chosen later, below its watermark. So a top that the stream has not given holds its member back.
- **That lists show every change of a top.** They don't show an erased one, so a member that has been held back for 20 s lists again.

## What checks it

The model in `changes/tests.rs` runs the real tracker against four members, with a liar, late votes, failed gets and crashes. It has no eras or moves. Two tests on real processes cover a kill, a liar that omits keys, an added group, and drops.
A third has a cursor meet a rotation and a restore. The simulator does not run a stream. Five mutants of the tracker are caught.

Incremental backups do not use it yet.
