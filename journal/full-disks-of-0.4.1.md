# Full disks on real file systems

These runs used real processes and loop devices, on an overloaded machine. They found [two bugs on Btrfs](bugs/reserve-fails-on-xfs-and-btrfs.md).

| Script | Build | Passed | Control |
|---|---|---|---|
| Gets and deletes on full disks, after a reboot, in a rebuild and in a move | With both fixes | 3 of 3 each on ext4, XFS and Btrfs | None |
| 2,000 deletes on full XFS disks, and a reboot | The same | 3 of 3 | 1 of 1 |
| 1,000 deletes on full Btrfs disks, a reboot and an eviction, with the images in memory | The same | 3 of 3 | 1 of 1 |
| A removal of a group that does not fit, and a rebuild that fills its disk, on tmpfs | Before them | 3 of 3 each | 1 of 1 each |
| Flipped bits, deleted segments, a stream on a full disk, and a bad side file | Before them | 3 of 3 each | 1 of 1 each |

Before the fixes, the Btrfs script failed four of five runs with its images on a real disk. In two a server could not start. In the others the last delete worked, but fewer than 1,000 had ended in 30 s. It passed its one such run after the first fix.
The rebuild's set-up failed once while the machine was out of memory.

With shares and the bound on facts, the simulator passed seeds 0..2600, and 0..1200 with `--eras` but for 899, which stalls without them too. That sweep came before the lone namespace's larger overdraft, and the simulator's disks never reach a share.
