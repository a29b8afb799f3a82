# An `MGET` of busy keys stored a record for each missing one

**Found by** an independent tester, a model. Transfers kept 30 keys busy, and a caller read those with 100 names that nobody wrote. The namespace then had 534 records, and was full.

**Cause.** A snapshot that locks all of its keys [remembers them all as busy](mget-of-busy-keys-locks-too-late.md). An attempt locks a busy key even if it is missing, which leaves a tombstone.

**Fix.** The snapshot remembers no missing key. One that does fail a validation is still locked at the next try.

**Test.** `a_snapshot_that_locks_its_busy_keys_stores_nothing_for_the_missing_ones`. The fix costs nothing.

**Where else.** The other callers of `note_contention` name only keys that have changed, have failed a validation or are due.
