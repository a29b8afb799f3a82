# A second restore lost a generation that the decree skipped

An independent tester of the operator's tools, a model, found it on real processes. It is fixed.

## How it showed

Monday's disks were restored, the rotation record was lost, and the owner rotated anew. Then Tuesday's disks were restored, which held a rotation that Monday's lacked. A group was added before the repair, and 22 of 40 keys were gone.

## Cause

No signature counted in a generation that the decree had skipped, so merges passed over Tuesday's records. That is needed while the rotation is under way, when such a record would be carried in place of a later write.

## Fix

Any writer's record now counts in a generation that is void, as it already did in the first generation, in those of 0.1.0 and under a full decree. One rule replaces those three. A void record is never served, and only
`rotate --disks-restored` carries one.

That widens the risk which the option states. After a restore, a writer that any earlier rotation dropped can have a liar plant rubbish, where before only one that the last rotation dropped could. That takes a liar beside a restore of every disk, and the loss took neither.

If Tuesday's disks come back while the later rotation is unfinished, merges still pass over their records until it is complete.

## Test

`a_restored_generation_that_the_decree_skips_loses_no_key`, on real processes. The mutant is `skipped-generation-passed-over`. The tester's script failed before the fix, and passed three times with it.

## Cost

Nothing on the data path changed.

## The fix by eras

A merge takes a decided write whoever signed it, and [a ciphertext names its data key](../eras.md#a-ciphertext-names-its-data-key). That ends the case that was left.
Its test is `a_restored_generation_that_an_unfinished_rotation_skips_loses_no_key`.
