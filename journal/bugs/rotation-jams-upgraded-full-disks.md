# A rotation with kills jams full disks that 0.2.0 filled

**Open. Found by** an independent tester of [the fix of compaction](compaction-runs-out-of-room.md), a model. It also shows without that fix.

## How it showed

Release 0.2.0 filled four disks of 100 MiB with values of 60 KB. After the upgrade, the owner rotated the data key while replicas were killed and restarted. Long afterwards a gateway's `GET` and `DEL` failed for lack of space,
in three of ten runs. No answer was wrong. `quorate del` worked in the one run that tried it, and 8 MiB more ended the stall. While such a rotation is unfinished, most pipelined `GET`s fail even without kills.

## Cause

This is from reading the code, and was not traced. The reserve of such a disk never gets its headroom, and the rotation uses up a part of the rest. A restart then secures the usual part for compaction, which leaves under half of the part for essential
commits. So no proposal is taken, a get can't carry its record, and compaction has no garbage to free.

## Why it is open

It was found last, and no fix was tried. The split at a restart decides whether compaction can end, and a wrong one stops a replica for good. Give full disks more space before a rotation.

## Test

[rotation_and_kills_jam_upgraded_full_disks](../../tests/known-issues/by-hand/rotation_and_kills_jam_upgraded_full_disks.py) depends on timing.
