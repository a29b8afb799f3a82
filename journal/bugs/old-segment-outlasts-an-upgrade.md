# An old segment outlasts an upgrade

**Found by** the stage `upgrade-mid-rotation` of `tests/promises`, before the release. Rotations had replaced every record from before the upgrade, and one of 0.3.0's segments was still there 90 s later.

**Cause.** The upgrade only renames the format file, so the store went on appending to the old release's last segment. The segment that was examined held 21,214 current writes of a namespace that was made after the upgrade.
No data was at risk, but ciphertext under a retired key stayed on the disk. The first guess, that a rotation had skipped the owner's register, was wrong.

**Fix.** The first commit after an upgrade starts a new segment, unless the disk is nearly full. That costs one checkpoint.

**Test.** `no_later_write_keeps_a_segment_of_an_earlier_release`, and the stage, which passes.

**Again.** The stage failed once more after the log had gained slack, since no compaction was then due. A store now has no slack while it has a segment of an earlier release. Only the stage tests that.
