# A resumed import leaves a key alone if its old value was put back

[An earlier entry](resumed-jobs.md) admitted it. It stays a limit.

An import fails halfway, somebody undoes it by putting the old values back, and the import is run again. It exits with 0, and says how many keys others have written since.

## Why it stays

The import did put those keys. The undoing is a later, confirmed write, and nothing sets it apart from an application that took a balance back to what it had been. To put the line again would lose that write, which was
[the worse bug](bug-resumed-import-overwrites-later-writes.md).

The import could stop and ask, as it does for a deleted key, if it kept a digest of every key's earlier value. Its checkpoint would then grow with the file, where it now holds one batch. And either answer is already open to the
user: go on, or delete the checkpoint. The manual had said that it stops for any such key, which is true only of the last batch. It now says so.

## Test and cost

`an_import_never_succeeds_on_the_strength_of_an_earlier_run_that_was_undone` checks that a later write is kept and counted. No code changed.
