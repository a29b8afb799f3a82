# A transaction whose entry was erased reads as committed

**Found by** an independent tester, a model, on the new core before its release. Release 0.3.0 passes the same script.

**How it showed.** One of two groups died under `MSET`s, and was restored or salvaged. Some that had been answered `NOTAPPLIED` then took effect by half.

**The cause.** Their entries were on the lost group, and their intents on the other. An attempt that its status record does not list reads as committed, since a committed entry may be removed while intents are left. Only `resolve` heeded a restore.

**Options.** Calling every unlisted attempt from before a restore aborted would split those that had committed, if it is the keys' group that was restored. The record's origin shows that it never had the entry, but only until its next write, or a rotation.

**The fix.** A record keeps the ballot of the last entry that was added in each of its last eight eras. An attempt that those don't reach counts as aborted, and `resolve` says that it is unknown. That costs each record about 50 B, and at most about 200.

**What is left.** An entry that is added before `cluster restore` has begun its era hides the erased ones. After entries in eight eras [that follow a restore](revocations-make-restored-locks-unreadable.md), a key that is still locked [gives an error](status-record-is-never-mended.md).
A transaction that had committed and was partly tidied is still left in halves, as the manual says.

**The tests** are `a_transaction_whose_entry_a_restore_has_erased_takes_no_effect` and `an_entry_that_was_never_added_reads_as_aborted_for_eight_eras`.

**Backups had it too.** The rule was then added to the model in `experiments/commits`, whose seeds now restore the status records under a dead owner's intents. Seed 30 failed, since a backup still took the new version of an intent with no entry.
So did the product's backups and exports. They now go by the same rule as gets, and the test is `a_backup_lacks_a_transaction_whose_entry_a_restore_has_erased`. The model passes 300,000 seeds, and each of its five new variants fails by seed 183.
