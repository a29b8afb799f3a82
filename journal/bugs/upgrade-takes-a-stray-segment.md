# The upgrade from `log-1` took a segment of the same server's other store

**Found by** the author of the format, a model, who [wrote it off as a limit](../store-format.md#old-segments).

## How it showed

A `log-1` segment names no store. One from the same server's earlier disk, or from a copy that ran elsewhere, passed every check if it had the right number and length and its neighbours were retired.
The replica then voted at once, without the records of the segment that had been replaced.

## Cause

Each segment has the replica's incarnation, and the newest has its lineage. That was not used, because a salvage resets the lineage, and to call every such store damaged would stop a group whose members all upgrade.
But there is a third verdict between whole and damaged. A disk that may be an old one is *unproven*, and a group of unproven members comes back by itself.

## Fix

The first open checks that each sealed segment ends in an incarnation of the store's own lineage, and no later in the feed than that incarnation did. If one does not, the store marks the replica's identity as unproven.
The mark is in the upgrade's first checkpoint, so no crash can lose it. The replica then merges, from the start of each feed, since the upgrade drops the old cursors.

| Rejected | Why |
|---|---|
| Make every upgraded replica merge | A group with one dead server would need an override to get through the upgrade |
| Report the doubt to the server, which would ignore its marker | A kill between the first checkpoint and the first marker would lose it |

A copy that ran with the original's marker has the same incarnation, but such a copy counts as a liar anyway. Segments of `log-2` name their store, so they never had the fault.

## Cost

A store that 0.1.0 salvaged, or that still has a segment from over 64 incarnations ago, merges once at the upgrade. An upgrade that was interrupted reads its converted segments again. Nothing on the data path changed.

## Tests

`lineage` in the store's tests. Both kinds of stray made the replica vote before the fix. The mutant is `stray-lineage-votes`.
