# `rotate --disks-restored` ended on a data key that a revoked thief held

**Found by** an independent tester, a model. 0.4.0 has it too.

**How it showed.** A restore erased a revocation and a rotation. A second copy of the owner's file then rotated, and kept the thief. The first copy's `rotate --disks-restored` repeated the revocation, and exited with 0 on the thief's generation.

**The cause.** An erased rotation is repeated only if no later one exists. And the command acted on revoked holders of the current key only when it resumed a rotation.

**The fix.** It acts on them after a restore too, and rotates for the other members.
The tester's suggestion did so in every generation. But no charter lists the holders of the first key, so that rotation would have shut out every application.

**What is left.** A namespace that was never rotated keeps its first key until `rotate --keep`, as after any `revoke`.
A credential that the erased rotation only left out, and that the second copy's later rotation names, stays a member.

**The cost** is one more rotation, also if the owner had revoked a member and not rotated since.

**The test** is `a_revoked_thief_loses_the_data_key_that_another_copy_gave_it_after_a_restore`, which failed before the fix.

That fix [missed `share`](shared-key-outlives-a-restore.md), and the command now always makes a new key.
