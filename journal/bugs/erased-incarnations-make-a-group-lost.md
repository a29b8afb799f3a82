# Incarnations that a restore had erased made a healthy group lost

**Found by** an independent tester, a model, on real processes.

## How it showed

A group's disks were copied, its servers rebooted twice, and it was restored by the manual. It was healthy and took writes. Then a paused gateway went on, or one member started on a disk from just before the restore.
Three or four members called themselves lost, and `status` asked for a salvage. A liar could have done the same at any time.

## Cause

A restore sets incarnation numbers back, and the erased incarnations keep their signatures. A member that is shown a later one of its own concludes that its disk is old. That was true, but the operator had already accepted it.

## Fix

The release now names a number, which is the restore's time in seconds by the servers' clocks. The member stores it, and numbers every later incarnation above it.
So an unknown incarnation below it is one that the restore erased. A member that is shown one still takes a new incarnation and merges, since clients that know the erased one would discount its votes. But it is only unproven, as after a reboot.
Its number is then above all erased ones, so that happens once.

| Option | Why not |
|---|---|
| Take the high number at the release, and vouch for itself in place of a merge | This was built first, and passed the tester's scripts. But a second restore from the same copies then needed a salvage if any client had kept running, which an older test showed. The simulator's check of merges also failed two seeds, in which a member voted anew without a chosen write. It was not traced whether that was only the vouch |
| Ignore later incarnations of its own after a release | Clients that know one would discount its votes for ever, and a real rollback would go unseen |
| Take the high number when a copy starts | Copies from before a reboot would no longer count as lost, a snapshot does not know that it is a copy, and one server's clock would choose the number |
| Make clients forget incarnations more reliably | It stops neither an old disk nor a liar |

## What is left

- A liar can force that one merge on the whole group at any time. If it then stays silent, the group needs `declare`, as after a power cut.
- Before the release an erased incarnation still makes a member lost. That is just what an honest later copy shows, and the manual's salvage covers it.
- A member that loses its disk forgets the number, and an erased incarnation can make it merge once more. If its earlier disk returns after the rebuild, and had not rebooted since the restore, that is an undetected old disk.
- Erased numbers stay higher if an erased restore ran while the clocks were ahead. So they do if a member was rebuilt between two restores that are under about half an hour apart, since a rebuild adds 2,000 to its number.

## Tests and cost

`erased_incarnations_stop_no_restored_group` and `a_disk_that_goes_back_to_just_after_a_restore_still_counts_as_lost`, with the mutants `erased-incarnation-loses-a-disk` and `later-incarnation-passes-for-erased`. The simulator's operator gives the number too.
The tester's three cases failed before the fix, and passed three times each after it, as did their controls. It costs one small note.
