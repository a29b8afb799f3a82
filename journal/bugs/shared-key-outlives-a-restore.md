# `rotate --disks-restored` kept a data key that had been shared with a revoked thief

**Found by** an independent tester, a model, who tested [the last fix](restore-leaves-the-thiefs-key.md).

**How it showed.** A restore erased a revocation, and a second copy of the owner's file shared the data key with that credential. The command exited with 0 on the same key.

**The cause.** The command made a new key only if the latest charter showed a revoked holder. The erased charter outranked the share, and said that the thief had never had the key.

**The fix.** It [always makes a new key](../repeating-erased-charters.md). Looking at the outranked charter's members too lost, since a second restore can erase the only charter that names the holder.

**The cost** is a whole rotation for each run.

**The test** is `a_data_key_that_another_copy_shared_with_the_thief_is_replaced`, which failed before the fix.
