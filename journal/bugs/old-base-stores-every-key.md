# A backup on an old base stored every key again

**How it showed.** `backup tuesday --base monday` was a full backup if the base was older than the grace of a day. 0.4.1 had stored only the changes.

**Cause.** The servers can list changes only within the grace, and a backup had no other way to know what its base held.

**Fix.** Each part has [an index](../backup-indexes.md), and at a gap every key is compared with it.

**Test.** `a_base_that_is_older_than_the_grace_still_has_the_unchanged_keys`, in `crates/quorate/tests/bulk/incremental.rs`.
