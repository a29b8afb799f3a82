# A marker on a disk hid a rollback

**Found by** an independent tester of the defaults, a model. With `runtime_dir` on the data volume, two of four volumes were rolled back without a reboot, as happens to a container. A get then returned the value from before a saved put, and `status --strict` said healthy.

## Cause

The marker proves a disk only because it can't be rolled back with it. The boot id guards against that across a reboot. Within one boot, only a warning in the log did.

## Fix

A replica asks which file system holds the open marker, and ignores it unless that is a tmpfs or a ramfs. Each such start counts as a reboot, so the server merges from 2f+1 peers before it votes.

| Rejected | Why |
|---|---|
| Refuse to start | A server that merges is safe, and an upgrade would stop clusters that work |
| Keep a second marker in `/dev/shm` | It is a second mechanism, and systemd or a container may clear or share that directory |
| Trust a marker on another disk than the store | A snapshot of a machine has all its disks |

## Cost

One `fstatfs` at the start. A server whose marker is on a disk now merges after each restart, and its group waits for that if f others are down.

## Tests

`a_marker_counts_only_in_memory` runs real processes. The tester's script now has its get refused. The tests' own servers kept their markers in the temporary directory, and now keep them in `/dev/shm`.
