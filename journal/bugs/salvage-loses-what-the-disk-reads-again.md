# A salvage lost keys that the disks could read again

**Found by** the author of the rescue, a model, who [listed it as a limit](read-errors-destroy-intact-data.md#what-it-costs).

## How it showed

Four replicas of 0.5.0 had 5,000 keys. A preloaded library failed the reads of the second half of one segment on each, from their start until they were `lost`. The errors then passed, and the replicas were restarted.
They stayed `lost`, and the salvage that `status` advised lost 1,137 keys if the segment was the oldest, and 685 if it was the newest. Every byte was in the `.unread` files.

## Cause

A rescue was final, though it rests on ten seconds of errors.

## Fix

It is [undone](../undoing-a-rescue.md) once the pages can be read, unless the replica has merged meanwhile. The same runs now lose no key, and need no restart and no salvage. That entry has the cost and what is left.

I looked for other decisions of the store that rest on how long an error lasts. A running replica gives a record up only once its peers show that it was replaced or can't be chosen, and an error in a summary only reopens the store.

## Tests

`a_group_that_took_read_errors_for_bad_sectors_recovers_once_they_pass` runs real processes. `faults::undo` in the store's tests fails each kind of file, and kills the return at each system call.
The mutants are `undo-outlives-the-merge` and `undo-shares-a-written-file`. Four tests of lasting errors opened the store after strace had gone, so they now make the rescue final first.

## The first fix was incomplete

A tester, a model, failed one page of a sealed segment's summary and a megabyte of another's records, on four members for 16 s. About 1,260 of 20,000 keys were lost for good, as in 0.5.0.
The summary failed the open, so the rescue zeroed the bad pages of every file. I had assumed that zeros in a sealed segment fail a checksum at the open, but an open reads only its summary. So each member saw no damage, voted, and gave up the way back.

A rescue now raises the damage flag before it zeroes any of a segment's records. Rescuing only the file that fails the open would not do, since one file can have both kinds of page.
The cost is that such a member merges, where it used to fetch single records, and that a group stops if more than f members have real bad sectors of both kinds. Bad pages in a summary alone still cost no vote.
Zeros in the newest segment, the format file and a bitmap in use already raised the flag.

`a_rescue_that_gives_up_records_of_a_sealed_segment_is_damage` fails each page of a segment, alone and with the page that says where its frames end. The mutant is `rescue-hides-lost-records`. The earlier tests failed whole files, as strace does, and so never left a summary sound.

## Full disks

A full disk kept no way back, so the loss remained where more than f members were full. It was known from reading, and a test of the store now shows it.
The rescue destroyed before it knew that it could keep the old files, and a thread gave them up whenever the disk was full, even in a group that had stopped and needed no room.

- A rescue that may cost records first checks for free space, of twice what it will copy. With less it changes nothing, and the replica goes on `waiting for the disk`, with the space that it needs in its log.
- The old files are given up for room only by a commit that stores a write. A lost member gets writes only from a merge, so its group then has the data.

| Option | Why not |
|---|---|
| Make the copies in the reserve | It has room for about one segment, and storage that a group shares fails under several |
| Keep only the bad pages, and patch them back | The newest segment has been cut and appended to by then |

**The cost** is availability. A member with a full disk and a real bad sector that fails its start stays down until it is given space, unless the sector held only a summary's entries. It used to rebuild by itself.

The tests are `a_full_disk_waits_for_its_bad_pages_and_loses_nothing_once_they_can_be_read`, `a_disk_that_fills_after_a_rescue_keeps_the_way_back_until_it_merges` and `a_full_disk_gets_past_a_bad_page_of_a_summary`. The mutant is `rescue-ignores-a-full-disk`.
