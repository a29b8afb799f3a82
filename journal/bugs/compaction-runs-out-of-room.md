# Compaction ran out of room, and its replica never wrote again

**Found by** an independent tester of the operator's tools, a model.

## How it showed

Four disks of 140 MiB were filled with values of 240 KB, and the owner rotated the data key. Within two minutes a replica's reserve was under 1 MiB, and it stayed so, idle or restarted. With two such replicas, deletes and revocations failed, and after a
restart so did reads. It took no fault, and showed in four runs of four. No answer was wrong.

## Cause

Compaction *pledges* the room to move its victim's records, and frees nothing until it has moved them all. A rotation keeps large proposals open, so each new segment starts with a long checkpoint. Those took the pledged room in three ways:

- A checkpoint that compaction wrote counted as moved records. Essential commits could then take as much of what the remaining records needed.
- A short checkpoint was written with no look at the pledge.
- A long one was allowed by the last reading of the free space, which could count space that the reserve had taken since.

## Fix

A checkpoint of compaction's adds to the pledge. No segment is started unless the reserve alone has room for its checkpoint besides the pledge. The frame goes into the current segment instead.

A first fix had only the first two points. The tester's script then failed in one run of eight, and with all three in none of twelve.
A stress test of the store alone was dropped. It used up the part for essential commits, which a replica does not do, and showed this bug too seldom.

## Cost

One comparison for each commit. A segment can grow past its usual length while a compaction is short of room.
[Timed together with the other last fixes](../cost-of-0.3.0.md#the-last-fixes-from-d227d39-to-471d55e), it cost nothing that five runs could show.

A store that is already stuck stays so until its disk is given space. An independent tester of the fix, a model, cured one with 2 MiB, and found that a rebuild on a disk of the same size fills up in mid-merge. Nothing in it can be freed without room to move what is beside it.

## Tests

`essential_commits_leave_a_pledge_whole_after_a_checkpoint` in [room.rs](../../crates/quorate-store/src/log/room.rs) failed without the first point. `no_checkpoint_is_taken_out_of_a_pledge` covers the new check, but not its caller.
The race itself has no test in CI, since the script needs minutes and depends on timing.
