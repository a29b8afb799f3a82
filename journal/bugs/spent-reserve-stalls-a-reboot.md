# Replicas whose reserve was spent did not vote after a reboot

**Open.** `reads_go_on_with_most_disks_full_and_after_a_reboot` failed in 2 of 257 runs on overloaded cores. Two of four replicas have 32 MiB disks, which bursts of puts fill. Another program then keeps taking all free space.
After the first reboot, both stayed `Unproven` for the minute that the test waits, so the group had no quorum.

## What one run's files show

- Before the reboot, node-0 logged `can't reclaim space`, with no space left on the device.
- Each reserve ended at 5.5 MB, of 21 MB at first. That is about what compaction needs and a margin of 256 KiB, so the part for essential commits was gone. The other program had only 0.5 and 1.9 MB, and the log had the rest.
- Node-0 logged a full disk as soon as it had opened its store. Its watermark's cause went back and forth between the full disk and its three peers.
- The two other replicas merged and voted within a second.
- Its status said that it needed three more voting peers, and advised `declare` and `vouch`. It did not name the disk.

## Not known

The merge probably has records to fetch, and is refused because under an eighth of the reserve is left. Nobody has shown that.
Identity writes of a sole tenant may take three quarters of the reserve. So this may be [a spent overdraft](spent-overdraft-stops-reads-and-merges.md) with no hostile writer: the two members with room accepted more of the bursts than the others could repeat.
Adding space should end the stall, but that was not tried. No test shows the bug on purpose.
