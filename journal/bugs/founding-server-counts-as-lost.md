# A founding server that started late counted as a lost disk

**Found by** an independent tester of the fixes, a model, as a lead, and by seed 91003631 of the simulator, which failed `Unframed`.

## How it showed

A cluster's addresses were corrected three times before its first start. Every server then showed `lost`, and the empty cluster waited for `salvage`.

## Cause

[An earlier fix](restored-group-drops-moved-keys.md) took any formatted disk for an old copy if its first map was late enough to have ended a change. The disk did not say which slots it had had from the start.

## Fix

`format` stores the map that is in `map_file`. A later map is then judged as on any other disk, and only slots that a change has given the server make it lost. The note is the one that every release reads.
A server that has never been a member ignores a stored map of another cluster, so creating the cluster again needs no new format.

| Rejected | Why |
|---|---|
| Work out from the map whether a change ever happened | A cluster of two groups has the same ids whether it grew or was founded so |
| A new note with the slots | Release 0.2.0 would call a newly formatted store damaged |

The first form stored any map. An independent tester of this fix, a model, then formatted all four members of a group again, past epoch 3, and they voted and answered "absent". So `format` does not store a map under which
the server may already have had keys.

A store that was formatted with no map, or by an earlier release, is judged as before.

## Cost

Founding servers that are formatted only after three corrections of the map still need `salvage`, since they can't be told from that tester's. Nothing on the data path changed.

## Tests

`founding` in `crates/quorate/tests/commands`, whose first test failed before the fix. The seed passes.
