# `restore --overwrite` rolled balances back, and left later orders marked as paid

**Found by** a tester of defaults, a model.

## Cause

The option put the backup's keys and left the others. A backup is a snapshot so that no transaction is in halves, and this made halves of every later one that had created a key.

## Fix

`--overwrite` gives the backup's state, and `--merge` does what it did before.

- Both read the whole backup before they write. A damaged last part used to be found after the earlier ones had replaced live values.
- The deletes come before the puts. The other order looks safer, but can never finish if the other keys are what has filled the quota.
- A record that does not decrypt shows no name to delete it by. If one is left after the puts, the restore ends with an error, unless `--skip-unreadable` is given.
- With neither option, a restore checked the namespace once, and then replaced whatever was written meanwhile. It now writes a key only while that is absent.

## Tests

`tests/bulk/live_keys.rs`, and `a_restore_does_not_replace_a_key_that_is_written_after_its_check`.

## Cost

`--overwrite` reads the backup twice, lists the namespace, and keeps 16 B for each key. [The entry on imports](import-destroys-live-keys.md#cost) has the times.
