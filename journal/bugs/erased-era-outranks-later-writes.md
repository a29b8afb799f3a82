# A write of an erased era replaced later puts

The author of the eras' commands, a model, found it by porting a test of 0.3.0. It was never released.

## How it showed

`namespace rotate` was paused, and the disks were restored from before it began. A client then put 10,000 keys, before anybody had run `cluster restore`. When the rotation went on, the keys that it had had in flight went back to their
old values. That happened in 23 of 30 runs on three busy cores.

## Cause

The restore had erased the rotation's era, so the puts were in the first. The rotation's client offered its charter, and sent its last batch again. A replica accepts a ballot that it never promised, and this one
outranked every put by its era alone. A restart refuses everything under the ceiling, but the restored ceiling was of the first era too.

## Fix

A replica begins a new era's counters where the last era's ceiling had got to, or at its own clock if that is lower. The batch is then preempted, and its keys are read again. The clock keeps a thief from using up the next era's ballots too.

| Rejected | Why |
|---|---|
| Send a write only in the sessions of its prepare, as 0.3.0 did for carries | Every write in flight at a lost connection would have to recover its outcome |
| Refuse an accept that was never promised | Members that a lookup skipped could not vote |

Until `cluster restore` has run, a liar can still show such a write to a client, which then repeats it. No member can tell it from one that was saved while it lagged. The manual says so.

## Tests and cost

`a_rotation_that_outlives_a_restore_overwrites_no_later_write` runs on real processes, and the mutant is `erased-era-reopens`. A client whose clock is slow is preempted once in each new era.
