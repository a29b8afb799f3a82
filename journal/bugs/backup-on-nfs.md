# On NFS, a backup could discard a step that it had written, or prune under a restore

**Found by** an independent tester, a model, by reading. NFS itself was not run. The tests give the code the answers that NFS would.

| Cause | Fix |
|---|---|
| NFS repeats a `link` whose reply was lost, and reports the name as taken. The backup took that for another shard's step, and removed the parts that its own step named | A name that has the same bytes is its own |
| Any error of the lock counted as no lock | It counts as a lock, and the backup says so |
| With `local_lock`, one client does not see another's lock | A restore's [bookmark](overwrite-deletes-what-it-cannot-put-back.md) needs no lock. After making it, the restore checks that its ranges are still there, before it writes |

Any other error of that `link` stops the backup and removes nothing, and the next run finds the step.

**Tests.** Two in `backup/folder.rs`, with the mutants `repeated-link-counts-as-a-rivals` and `unknown-lock-counts-as-none`.
