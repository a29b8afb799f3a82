# A restore commits a lock that was rolled back

**Found by** a reviewer, a model, when it let the simulator's transactions meet restores. No release had it, and it needs no liar.

**How it showed.** A group's disks were copied while a transaction had locked one of its keys. That transaction was then refused, and rolled back. After the group was restored, the refused transaction took effect on that key alone.

**The cause.** An intent whose attempt had left its status record read as committed, since a rollback leaves no intent to read. The restore erased the rollback.

| Option | Why not, or why |
|---|---|
| Read such an intent as aborted | That splits a transaction which was answered before the copy, and tidied after it |
| List aborted attempts in the status record | A copy may be a day old, and every transaction writes that record |
| Leave an abort receipt for every attempt that sent an intent, and read it | Chosen. Receipts existed for `resolve`. Outside a restore, a call meets the intent of such an attempt only in a narrow race |

**The fix** is in gets, writes and backups. It costs one small write for each attempt that aborts between its first intent and its commit. A copy that is older than the receipts' 30 days is not covered.

**The test** is `restoring_one_groups_disks_commits_no_lock_that_was_rolled_back`.
