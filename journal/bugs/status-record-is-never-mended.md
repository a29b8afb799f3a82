# A corrupted status record split transactions

**Found by** the developers, who admitted it in the journal.

## How it showed

A stolen writer's credential stores something unreadable under the id of one of the 256 status records. No server can do that, since records are signed.
In 0.3.0 nothing mended the record, and a key whose lock named it failed until a put replaced it.

The first fix, which 0.4.0 had, counted a corrupted record as empty, so that its next write mends it. But [an intent with no entry](../commits.md) reads as committed.
So a transaction that was still locking, or had aborted, showed in part, and `resolve` called it committed. An error had become a wrong answer.

## The fix

The next write still mends the record, which now remembers the ballot of the corrupted write. An earlier attempt is *lost*. A get, an update or a transaction that meets one of its intents fails with `BadRecord`, a backup needs `--skip-unreadable`,
and `resolve` says that it can't tell. A put or a delete replaces the intent. Keys that were tidied or rolled back are not affected.

An intent whose record has had entries in nine later eras is lost in the same way, since the record no longer knows whether a restore [erased its entry](erased-entry-reads-as-committed.md).

Reading the decision off the attempt's other keys was rejected. Only the entry lists them, and later writes may have replaced them all.
A thief can also write a record that is well formed and false, just as it can overwrite every value. That lies outside the threat model.

## Test and cost

`an_intent_whose_status_record_is_spoiled_gives_an_error_and_never_half_a_transaction` in crates/quorate-engine/tests/transactions/limits.rs fails without the fix, as the mutants `lost-attempt-has-committed` and `spoiled-attempt-resolves` show.
It replaces a test which required a committed intent to be read. Nothing can tell that from an uncommitted one.

A status record has 29 more bytes once it has been corrupted, and is otherwise stored as in 0.4.0. A first version of this fix put the new field in the middle, so every record of 0.4.0 would have read as corrupted.
A record that 0.4.0 has mended is known by having forgotten attempts in fewer than eight eras.
