# Pruning took the files of a running restore

**Found by** a tester, a model, before 0.5.0 was released.

**How it showed.** `restore --overwrite` of an old point ran beside `backup --follow --keep`. It checked the backup, deleted the keys that differed, and then failed on a missing part.
The deleted keys were gone, and so was the point. A restore takes hours, and the oldest point is the one that is needed when a fault is noticed late.

**The cause.** A restore reads the backup two or three times, and nothing told the backup of it.

**The fix.** A reader takes a shared lock on the last step, and only then looks for its point. A backup first writes the step that names a new first point, and only then looks for locks. So either the reader
sees that its point is pruned before it writes, or the backup keeps what the locked step's points need. `check-backup` and `--base` are readers too.

| Option that lost | Why |
|---|---|
| Keep every file open | A point can have more files than a process may open, and NFS does not keep them |
| Prune nothing while any reader runs | Checks that overlap would fill the disk |
| Have readers write a file | A killed one would leave it, and a reader may lack the right to write |

**What is left.** The point is no longer listed, so a restore that is killed then can't be run again. A lock that is local to one client of NFS protects nothing from another. No test ran on NFS.

**The test** is `a_point_keeps_its_files_until_its_restore_ends` in `crates/quorate/tests/bulk/points.rs`.
