# One burst spent the overdraft of small disks, and gets failed

**Found by** the fault test `reads_go_on_with_most_disks_full_and_after_a_reboot`, which failed in 7 of 21 runs on overloaded cores. A script with its steps showed the same on the first build of 0.4.1, in one run of nine.

**The cause.** Two members with room had accepted a burst of 2 MB that the two full ones had refused. Gets must repeat each of those writes on a full member. Identity writes had half of a reserve of 4 MiB, less what the last saved writes had drawn.

**The fix.** The other half was kept for other namespaces, and there were none. A namespace that is alone, apart from its register, now has three quarters. Deletes keep the last quarter. A larger burst still meets [the limit](spent-overdraft-stops-reads-and-merges.md).

**Tests.** The fault test is unchanged.
`a_lone_namespace_decides_a_burst_of_over_half_the_reserve_and_can_still_delete` has the rule on a virtual clock. It was written with the fix, and not run without it.

**The cost** is that a second namespace which arrives at such a disk finds less of the reserve. Nothing changes on a disk with room.
