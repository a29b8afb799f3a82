# A top above every ceiling stalled a merge

**Found by** the simulator, in seed 899 with `--eras`, at 86d4a52f. A change of the map never ended. 0.4.0 has the same code.

A writer's last ceiling and write had reached one member. That member's disk was then damaged, and kept the write but not the ceiling. Too few members voted, so a newcomer had to merge from all of them.
Only that write was current, since its holder agreed with no lower one. But no replica stores a write that no ceiling covers. A writer's next ceiling would have ended the wait, and this namespace had no writer.

Such a top is now an *orphan*, like one whose credential is gone. Its holder counts as having lost the key, if that leaves no more than f lost, and a lost disk replaces such a top of its own.
That is safe for the same reason as before: the damage could as well have taken the write. Under an override the merge still waits for a writer, since the top may then be a saved write's last copy.

Raising the ceiling to the write's ballot lost. A thief could then push every minimum ballot to the end of its era, with no ceiling for a writer to pass.

The test is `a_top_above_every_ceiling_stalls_no_merge_from_everyone`, which failed before. Two mutants in `mutants/successors.toml` widen the rule. It costs nothing.
The first guess, from `status` alone, was [a newcomer ahead of the old group](newcomer-is-ahead-of-the-old-group.md).
