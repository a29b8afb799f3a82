# A backup exited with 0 on a damaged long list

**How it showed.** With a page deleted or overwritten, `backup` succeeded, and only `check-backup` or the restore failed. 0.4.1 had stopped.

**Cause.** Pages are stored as keys of their own, and only a restore joined them.

**Fix.** A point's heads are checked against its pages by [their indexes](../backup-indexes.md). With `--skip-unreadable` the list is left out.

**Test.** `a_backup_notices_a_list_whose_page_is_lost_or_damaged`, in `crates/quorate/tests/bulk/long_lists.rs`.
