# Disks that 0.1.0 filled refused deletes after the upgrade

**Found by** an independent tester of the store's fixes, a model. Release 0.1.0 kept no reserve, and was itself stuck for good on a full disk. This is partly fixed.

## Cause

There were two. In the tester's script, 0.1.0 leaves 0 to 8 KiB free, which does not hold the upgrade's first checkpoint. But a disk with 4 MiB free refused deletes too, although the same space worked if it was added after the start.
A start that finds the reserve short takes that to mean that essential commits have had their part, and keeps nearly all that is left for compaction. Compaction has nothing to free until keys are deleted.

## Fix

While a store has segments of `log-1`, a start leaves essential commits half of their part. These runs filled 48 MiB disks with values of 100 KB under 0.1.0, added space, upgraded, and deleted half of the keys at random. Each was run once.

| Space added | Before | After |
|---|---|---|
| 1 MiB | No delete | The deletes work. New keys still don't, since no segment's current records fit in the reserve |
| 2 MiB or 4 MiB | No delete | The deletes work, the reserve fills, and new keys are saved |
| 6 MiB | Everything works | Not run |

## Scattered deletes

An independent tester of this fix, a model, showed that the gap is wider. With 3.2 or 4.2 MiB free, deletes in random order stopped after 1,200 of 19,555. Compaction must move a whole old segment's live records, and scattered
deletes had spent their room before any segment was empty enough. With 5 MiB free, or in key order, all passed.

Compaction now moves such a segment in pieces, and punches a hole where each was. That is safe once the segment has a summary of the new format and a later frame is synced, since a start then reads none of its frames, and a record
needs no byte before its own. A read that races with the hole finds that its record has moved, and tries again. A file that has a second name gets no hole.

Pieces take only compaction's own part of the reserve, and get back only what the file system has really freed. So where a hole frees nothing, deletes keep their room. A start leaves compaction a quarter of a short reserve, where it could leave none.
If the summary of a half-moved segment is damaged, the store counts as damaged, where it could have read the frames.

`scattered_deletes_go_on_with_no_room_to_move_a_whole_segment` failed before. So did the script with 3 MiB free on disks of the real 0.1.0. With the fix all its 12,000 deletes worked on tmpfs, once with 3 MiB free and once with 2. The test uses today's store and no replica, so [the script](../../tests/known-issues/fixed/scattered_deletes_stop_on_nearly_full_disks_of_0_1_0.py) stays, as one that must pass.

## What is left, and what was considered

With less than an eighth of the part for essential commits free, which is 512 KiB in a small store, the replica serves reads and refuses deletes. It needs no restart once it is given space.

If no byte is free and every record is current, as in the script, there is no fix. A delete must be on the disk before its record may be destroyed, and nothing else there can be spared.
A disk that also holds garbage could be freed in principle. These were not built:

| Idea | Why not |
|---|---|
| Punch holes where superseded records lie | One checksum covers a whole frame of `log-1`, and the upgrade rebuilds summaries from frames. A kill at the wrong time would turn every full member of a group into a damaged one |
| Cut off the old summaries, which can be rebuilt | They have 44 B a record, so large values give less than a page, and they alone say which damage is old |
| Drop a segment, and fetch it from the peers again | They are full too, and would do the same |

## Cost

Each restart of an upgraded store on a full disk may hand essential commits more of compaction's part, until the old segments are gone. Nothing on the data path changed.

## Tests

`space::upgraded` in the store's tests failed before the fix. A script in `tests/known-issues/by-hand` shows what is left.

A later attempt is in [the store's unfinished fixes](../unfinished-fixes-of-the-store.md).
