# Full XFS and Btrfs disks took no deletes

**Found by** an independent tester, a model, in 0.4.0. The reserve had been tested only on tmpfs and ext4.

| | How it showed | Cause | Fix |
|---|---|---|---|
| XFS | 163 of 2,000 deletes worked, with 26 MiB free. After a reboot gets failed too | The reserve grew by one `fallocate` from offset 0, which also filled the holes of a copied file. XFS wants that whole length free, even where the file has it already. So after one compaction it never grew back | It asks only for the missing tail, unless the file has holes |
| Btrfs | None of 1,000 deletes worked, and after a reboot no get or eviction | `fallocate` succeeded, and the write then found no space, since Btrfs copies a page to overwrite it. Only the `fallocate` could draw on the reserve | The allocation, the write and the sync are one attempt, which is repeated as the reserve makes way |

A failed sync is never simply repeated. The frame is cut off and the cut is synced first, as before, so the next attempt is no different from a later commit.
Marking the directory as not copy-on-write was weighed and not built: it would miss existing files, and any snapshot undoes it.

With the fixes the tester's scripts did all 2,000 and all 1,000 deletes on loop devices, and read after a reboot.

**Tests.** Mounting those file systems needs root and loop devices, so the tests use strace. `the_reserve_asks_only_for_the_space_that_it_lacks` and `an_essential_write_that_finds_no_space_draws_on_the_reserve` both failed before.

**Cost.** One `fstat` each time that the reserve grows.

## A restart took an upgraded store's room for deletes

`a_released_store_with_half_a_reserve_has_room_for_deletes` then failed in two of thirteen runs on a busy machine. The first guess was the new allocation, but the bug was older.
A store from 0.1.0 on a full disk has never had a whole reserve, so each start gave essential commits a share of it. A start knew such a store by its old segments. If compaction had replaced them all before the restart, the share fell to a sixteenth, and a replica takes no delete with that.

An empty file, `reserve.short`, now remembers that state until the reserve has been whole. Giving the share at every start of every store was rejected: restarts could then spend compaction's part on deletes, and nothing could free space again.
`a_released_store_keeps_its_room_for_deletes_once_its_old_segments_are_gone` waits for the compaction, and failed before the fix.

## A replica could not start on a full Btrfs disk

A later run of the tester's script left one server dead after the reboot. An open writes the last frame again, in case its sync had failed, and Btrfs needs new space for that. The frame is usually tiny, so the first two tries to repeat it passed.
With servers killed amid large writes, one, three and four of them failed to start in the next three runs. That write now borrows from the reserve too. `an_open_that_finds_no_space_draws_on_the_reserve` failed before. It costs nothing on a disk with room.

## Cutting the reserve freed nothing on Btrfs

Once they started, a delete was refused in five of nine such runs, with 13 MiB of each reserve gone. The first suspect was the larger overdraft of a lone namespace, but ext4 passed three of three. Btrfs frees an extent only when all of it is unused, and the reserve had
a few large ones. So a commit cut off ever more of the file, and gained nothing. The reserve is now allocated 256 KiB at a time, and six of six runs passed. That costs a call for each 256 KiB.
`the_reserve_is_taken_in_small_extents` counts the calls. It was not run without the fix.

**What is left.** A reserve that an earlier release made keeps its large extents, unless the file is deleted while the replica is stopped.

## A replica exited on a full Btrfs disk

That happened once, in a commit that found no space. The likely cause is that cutting its frame off found none either, which was fatal. The cut is now repeated as the reserve makes way, at the last from compaction's part.
Nothing is written or refused until the cut is synced. `a_commit_survives_if_cutting_it_off_finds_no_space_either` injects both errors, and failed before. The exit was not repeated on Btrfs itself, so its cause is not proven.
A cut that finds no space with the whole reserve gone is still fatal, and so is a failed sync of the directory. The fix costs nothing on a disk with room.
