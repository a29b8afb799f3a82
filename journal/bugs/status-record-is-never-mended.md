# Nothing mended a corrupted status record

**Found by** the developers, who admitted it in the journal.

**How it shows.** A stolen writer's credential stores something unreadable under the id of one of the 256 status records. New transactions pass over that record. A key whose lock names it fails every get and update until a put replaces it,
and a backup needs `--skip-unreadable`.

**Why it stayed in 0.3.0.** No server can cause it, since records are signed. It takes a writer's credential, which can as well overwrite every value, and so lies outside the threat model.

A repair was weighed on paper. Writing an empty record would abort every lock that names it, and some of those belong to transactions that committed and have cleaned up their other keys. That turns an error into half a transaction.
Servers keep no older version from which the decisions could be learned.

**Fix.** [An intent now holds both versions](../commits.md), and one with no entry has committed. So a corrupted record counts as empty, its next write mends it, and committed transactions stay whole.
One that was still locking, or had aborted, can show in part. If the record does not even decrypt, a reader fails until a writer has come, since it may be the reader that lacks the key.

## Test and cost

`a_committed_key_is_read_although_its_status_record_is_spoiled` in crates/quorate-protocol/tests/transactions/limits.rs was expected to fail, and now passes. It costs nothing.
