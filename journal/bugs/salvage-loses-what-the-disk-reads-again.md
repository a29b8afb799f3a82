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
