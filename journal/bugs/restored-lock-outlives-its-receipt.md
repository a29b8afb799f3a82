# A refused transaction took effect after a restore

**Found by** a reader, a model, who suspected the first case below. Reproducing it showed the second. Both are in 0.4.0 and 0.4.1, and need no liar.

**How it showed.** A group's disks were copied while a transaction had locked one of its keys. The transaction was refused and rolled back, and its entry left a status record in another group.
After the restore the intent was back, and only the [abort receipt](restore-commits-a-rolled-back-lock.md) kept it from counting as committed.

1. Nothing removed that intent. Gets read past it, sweeps follow only entries, and a rotation keeps intents. After 30 days the receipt was dropped, and the key changed to the refused value.
2. A receipt's id was a hash, so with two groups the same restore erased half of the receipts. Those keys had the refused value at once.

**Cause.** An absent receipt was taken for proof of a commit, although a drop or the restore could have removed it.

**Fix.**

- A receipt's id begins like its status record's, so the two share a slot under every map. Readers also try the id that earlier releases used.
- A writer's get replaces a decided intent from before the last restore or salvage by its version. The stamp stays, so no watch fails.
- After each restore or salvage, `sweep` has one writer scan the namespace, which gets every key. A hidden note holds its lease and its position, so gateways don't repeat the work and a restart resumes it.
- If such an intent's receipt may have been dropped, gets, writes and backups give the error of an unreadable record. A put or a delete frees the key.

| Option that lost | Why |
|---|---|
| Only give the error | Most restored intents are of committed transactions, and each key that nobody read for 30 days would be lost |
| Keep receipts for ever | Each takes 424 B of a quota. One abort a second is 13 GB a year |
| Keep a compact list of all aborts in pages beside each status record | About 10 B for each abort, and it covers copies of any age with no scan. But it never shrinks, is a new stored format, and does nothing for the receipts that exist |
| List the attempt's keys in its receipt, and go through the receipts | Nothing finds the receipts but a listing, and they would grow to 128 KiB |
| Scan only the keys whose fingerprints have the intent flag | It would save the gets, but not the listing. A restore already compares every key on every member |

**What is left.** A copy that is over 30 days old can hold locks whose outcome nothing records. Those keys give an error. If the status record's own group is restored from copies of different ages,
a transaction that was under way between them can still be left in part, as the manual says. A receipt that 0.4.1 wrote can still be erased with its lock's group, for 30 days after the upgrade.

**Cost.** `resolve` and a call that meets the intent of a finished attempt make two gets at once in place of one. After a restore, the scan reads as much as a backup does.

**Tests.** `a_restored_lock_that_outlives_its_receipt_is_not_taken_for_committed`, `a_writers_get_ends_a_restored_lock_for_good` and `a_restore_that_spares_a_status_record_spares_its_receipts` run on the model's registers.
`sweeps_roll_back_the_locks_that_a_restore_has_brought_back` restores one of two groups of real processes. Their mutants follow `backup-ignores-a-receipt` in `commits.toml`.
