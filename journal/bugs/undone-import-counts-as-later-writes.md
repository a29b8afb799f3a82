# A resumed import passed over a key whose old value was put back

[An earlier entry](../resumed-jobs.md) admitted it, and 0.3.0 kept it as a limit.

An import fails halfway, somebody undoes it by putting the old values back, and the import is run again. It exited with 0, and only said how many keys others had written since.

## Cause, and the wrong guess

Nothing sets the undoing apart from an application that took a balance back to what it had been. To put the line again would lose that write, which was [the worse bug](resumed-import-overwrites-later-writes.md).
We had concluded that the import could stop and ask only if it kept a digest of every key's earlier value. But it need not tell the two apart. It can ask in both cases.

## Fix

A resumed import stops at any key that differs from its line, unless `--keep-changes` is given. The one exception is a key of its last batch that still has the version which the checkpoint noted, since nobody has written that.

This removed the sorting of changes into explained and unexplained, the values' fingerprints in the checkpoint, and `Version::has_no_put_since`, which read a version's counters to tell a put from a settle or
[a rotation](resumed-import-after-two-rotations.md).

## Tests and cost

`a_resumed_import_stops_at_a_key_whose_old_value_was_put_back` was expected to fail, and now passes.

If a key of the last batch expires, is settled or is rotated between two runs, the import now stops, where it used to put the line. The user then starts anew. `a_resumed_import_stops_at_a_begun_key_that_expired_or_was_settled_or_rotated` shows that.

On the core of ballots a version is [a stamp](../single-key-calls.md#versions), so a settle or a rotation no longer stops a resumed import. An expiry still does.
