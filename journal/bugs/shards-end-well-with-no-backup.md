# Every shard ended well, and there was no backup

**Found by** a tester, a model, before 0.5.0 was released.

**How it showed.** `backup --shard 2/2` ran over a grace after `--shard 1/2`. It copied its own keys again, said that the last shard finishes the backup, and exited with 0. The directory had no point.
After such a gap, or on a base of 0.4.1, `--base` also said that it stored no changes and shared the rest, although it had stored every key.

**The cause.** A gap voids every range, and a shard copies only its own slots. The report went by the option, and not by the ranges.

**The fix.** A shard that has met a gap fails unless the backup is finished, and says to run the others again. The report names a base only if the point has one of its ranges.

**The tests** are `a_shard_that_finds_the_others_copies_too_old_says_so` and `an_incremental_backup_lacks_the_keys_that_were_dropped_since_its_base` in `crates/quorate/tests/commands/drops.rs`.
