# An overwriting restore could put nothing

**Found by** an independent tester of the operator's tools, a model, on 562c375.

## How it showed

A gateway's `SET` ended as unknown. `restore --overwrite` then reported 20 keys restored, the gateway woke, and its value replaced the restored one.

## Cause

To resume, the restore skipped the leading parts whose values it found in the namespace. A get that shows the same value does not outrank a write in doubt, and a put does.

## Fix

With `--overwrite` it puts every key. Without the flag it still skips what it finds, since that namespace holds nothing but the backup's entries.

## Test

`reruns::an_overwriting_restore_puts_a_key_that_already_has_its_value`, which fails on 562c375.

## Cost

An interrupted overwriting restore began again from its first key, [until 0.5.0](overwriting-restore-needs-spare-room.md). A checkpoint would have avoided that, and was removed in 0.2.0 because it vouched for work that had been undone.
