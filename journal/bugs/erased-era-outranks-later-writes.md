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

## Through a liar

A liar could still show such a write and its charter to a client, which then built on it. That lost a write which had been saved after the restore, on any key, until `cluster restore` had finished.

A client now calls no write current that outranks a decided one by its era alone, if the decided one has the later counter and is not in its trail. Without a restore that takes a counter which was ahead of the clocks, since a new era's counters begin
where the last one's had got to. A counter that is still over a minute ahead is ignored, so a thief's can't block a key. The rule only withholds a candidate, so it can make no answer wrong.

| Rejected | Why |
|---|---|
| A restored group serves no old top until the restore's era is complete | Before the command, no member knows of the restore. After it, the era can need a writer to decide keys |
| A member disowns the writes of an era that is dated before its last reboot, and that its disk did not know | It needs a stored time and a right clock. A liar beats it by showing the write to the last member that merges |
| A member that is shown such an era stops serving until the operator comes | A power cut during a rotation would stop the namespace, and the later write has been saved by then |

Two cases remain, and each has a test that is expected to fail.

- **The key has not been written since.** The erased write then looks like one of unknown outcome that takes effect late.
- **Too few members show the later write as decided,** since an honest one lacks it, or has rebooted and copied the erased one. Say that A holds the later write, B the erased one, C neither, and D is silent. With a restore, A, D and the liar B saved A's.
  With none, B, D and the liar C saved B's, and A took a write that was never chosen, from a client that had not heard of the era. The answers are the same, and the client must do without D.

## Tests and cost

`a_rotation_that_outlives_a_restore_overwrites_no_later_write` runs on real processes, and the mutant is `erased-era-reopens`. `a_write_of_an_erased_era_replaces_no_later_one` has the liar, and its mutant is `erased-era-replaces-a-later-write`. A client whose clock is slow is preempted once in each new era.
