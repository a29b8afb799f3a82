# One server undid writes that were saved after a restore

An independent tester of the core, a model, found it on real processes.

## How it showed

A group's disks were copied, and 20 keys were set five more times. The group was restored by the manual, with every client stopped, and each key was then set or erased once. Then one server ran on the disk that it had before the
restore, as a liar could at any time. All 20 keys went back to the values that the restore had erased, on every server.

The tester then showed it twice more with no liar.

- The disks were copied at different moments, and the newest held an open proposal on a base that no copy had. A `SET` after the restore made another record of that version, and the proposal was finished over it, for 21 to 34 of 800 keys.
- The group was restored while a new group was copying its keys. The newcomers had the erased records, and kept them at the switch.

## Cause

An update's version is its base's with the step raised. After the restore the new write had step 2, and the erased one step 6. Both were validly signed, and repair spreads the higher record.

Updates always had this fault. `SET` and `ERASE` gained it when they [became updates](unknown-set-outlives-settle.md), since a put takes its counter from the clock.

## Fix

Nothing in the system can tell a restore of every disk from a power cut, so the operator has to mark it. A rotation already does what is needed: it signs every key anew under a higher generation, and then voids all older
signatures. [Its number is a date](forgotten-decree-undoes-a-rotation.md), so it also outranks a rotation that the restore erased. The procedure now always ends with one, before any client starts. It used to ask for one only
if the restore had undone a rotation.

| Rejected | Why |
|---|---|
| Put each key anew, as the tester proposed | It misses keys that were made after the copy, whose erased put a liar can still show. And it is a new command |
| Give updates a counter from the clock | [It changes what a successor is](unknown-set-outlives-settle.md#what-it-cost) |

## Test

`after_the_manuals_procedure_no_record_that_the_restore_erased_outranks_an_update` runs on real processes. Without the rotation, none of its 40 keys kept its saved value. The tester's three scripts each passed once with the rotation added.

## Cost

No code changed. The clients stay stopped for as long as a rotation of every namespace takes, and each namespace's owner is needed.

## The fix by eras

A later write now outranks an erased one by its ballot, with no command at all. `cluster restore` begins an [era](../eras.md), which also ends the erased writes of keys that nobody has written since. No owner is needed.
The three tests that call `update_after_a_restore` cover those cases.
