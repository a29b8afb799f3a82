# Backups and replicas failed with the wrong cause on file systems that lack a call

**Found by** a tester of defaults, a model, who made the calls fail under strace. No real share was tried.

| Missing | What happened | Now |
|---|---|---|
| `fsync` of a directory, as on some SMB mounts | `backup` and `export` failed with "invalid argument" | They go on without it, as PostgreSQL and restic do. Any other error still counts. A replica still refuses, and names the cause |
| `flock`, as on NFS without its lock service | They blamed another backup | They name the lock and the mount option. Going on would let two jobs write one backup |
| `fallocate`, as on NFS 3 or ext3 | A replica died at each first commit, and said that the next start would repair it | It refuses to open the store, and names the call |

A replica could write zeros in place of `fallocate`, as glibc does. That reserves nothing on a file system that compresses or copies on write, and the promise that deletes go on when a disk is full rests on the reserve.
The store already allocated its reserve as it opened, and had ignored that failure, so no probe was needed. The first fix looked only at the last such call, and missed a store that had been copied with its reserve.

NFS 4.2 has `fallocate` without `FALLOC_FL_KEEP_SIZE`, so by our reading no segment there could ever get its summary. That one call only makes a full disk fail early, and is now optional. This part has no test.

## Tests and cost

`tests/commands/system_calls/file_systems.rs` in the `quorate` crate. Both tests failed before the fixes. No call was added.
