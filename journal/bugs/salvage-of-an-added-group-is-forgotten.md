# A salvage of an added group was forgotten

**Found by** an independent tester, a model, in 0.4.0.

**How it showed.** A group that `cluster apply` had added lost all its disks. `salvage` said that every member had accepted it, and exited with 0. Thirty seconds later they were still `lost`, with new tickets.

**Cause.** A salvage asks the other groups for the keys that they still hold. Those know the members' earlier incarnations, so each member took a higher provisional one. A new incarnation began a new wait, which dropped the override.

**Fix.** All merges of a lost disk under one map are one wait. The step from a provisional incarnation to a voting one already was. A provisional incarnation casts no vote, so nothing that the operator affirmed changes with its number. `declare` had the same fault. It costs nothing.

| Rejected | Why |
|---|---|
| The command repeats itself until the group votes | An override that was signed offline would still be lost, and a merge can take hours |

**Test.** `one_salvage_brings_back_a_group_that_was_added`. It fails without the fix. The tester's script failed on 0.4.0, and then passed three times, and with its control.
