# Calls fail before a restore is repaired

An independent tester who followed the manual, a model, found it. Eras have ended it.

## How it showed

After the disks were restored from before a rotation, 20 of 40 `MSET`s of new keys failed, though the manual said that calls on absent keys work. A gateway's `SET` of a key from before the restore failed too.

## Why it stayed in 0.3.0

A transaction also updates one of the namespace's 256 status records, and those are as unreadable as any other key until the owner has carried them again. A status record can't be taken for empty, since it may hold the decision of a committed transaction.
Passing over such records helps only in a young namespace, because each client spreads its transactions over 16 of them. A `SET` must see whether a transaction holds its key.

The calls fail as not applied, and name the cause. [The procedure](../../docs/recovery.md#restoring-a-whole-group) now starts no client until the owner has rotated, which a restore [needs in any case](erased-records-return-after-a-restore.md).

That also ends what [the journal](../rotation-and-restores.md#a-carry-that-outlived-a-restore) had admitted: a carried record that a liar kept from before the restore could outrank later puts. No put is made until that record's generation is void.

## Cost

No code changed.

## The fix by eras

A rotation voids no record, and members hold the [retired data keys](../eras.md#a-ciphertext-names-its-data-key). So restored keys are readable at once. `disks_from_before_a_rotation_lose_no_key` shows it.
