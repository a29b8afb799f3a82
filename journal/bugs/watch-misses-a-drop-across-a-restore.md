# A watch missed a dropped write across a restore

**Found by** an independent tester, a model, before [dropping](../dropping-dead-keys.md) was turned on.

**How it showed.** An absent key was watched, and then set, deleted and dropped. After a `cluster restore` that erased nothing, `EXEC` committed.

**Cause.** A restore voids the certificates of older horizons, so members could no longer learn each other's. To keep them equal, it set every member's ripe ballot and clock to zero. Clients read that as "nothing was ever dropped".

**Fix.** A restore keeps the clock, and the ripe ballot up to its floor. Writes above the floor may have been erased anyway. A peer counts even if the replica lacks its ripe ballot from before the restore.

**Test.** `a_restore_does_not_hide_that_keys_were_dropped`, with the mutant `restore-hides-drops`. It costs nothing.
