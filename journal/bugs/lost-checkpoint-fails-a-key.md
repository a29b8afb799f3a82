# A lost checkpoint makes calls on a key fail

[The journal](../rotation-and-restores.md#what-is-left-and-why) had admitted it. Eras have ended it.

## How it shows

A rotation ends while one member is out of reach. Before that member has copied the checkpoint, another loses its disk, or the map changes. If f liars then deny the checkpoint, too few members affirm it. Calls on a key fail if f+1 members show a
record of it that was never saved. Other keys work, and no answer is wrong.

It needs no liar if a member is down instead. One member then affirms the checkpoint and two deny it, which decides nothing. Calls on the key wait for the fourth, and so does a rotation that has to carry the key.
[The last sweep](../final-check-simulator.md) met that, and `known_issue_a_lost_checkpoint_makes_a_get_wait_for_a_member_that_is_down` shows it. Whether `--disks-not-restored` ends that wait was not tried.

## Why it stayed in 0.3.0

The same answers come from a group whose disks were all restored, where that record was saved and f liars hide it. Calling the key absent is right in the first case, and loses data in silence in the second. Carrying the record is right in the
second, and gives a thief's value in the first. The schedules `thief-reaches-a-laggard` and `forged-under-a-put` play the first case.

The brief lets calls be refused once more than f servers are faulty, and here f lie, one lags and one has lost its disk. The owner knows which case it is, and `rotate --disks-not-restored` ends the failures. Only if merges have spread the record to 2f+1 members
does that option refuse. The owner can then overwrite or delete the key with `quorate put` or `quorate del`, or carry it and check it.

| Looked at again | Why not |
|---|---|
| Let the decree that ends the [sweep](key-appears-after-its-rotation.md#the-sweep) stand for the checkpoint | It outlives a restore like any other decree |
| Have members sign their checkpoints, and pass on 2f+1 signatures | A liar could keep those, and show them after a restore |
| End a rotation only when every member has the checkpoint | One silent liar would stop every rotation |

## Cost

No code changed.

## The fix by eras

A horizon does the checkpoint's job, and has 2f+1 signatures. A liar can keep those, but a restore's [era](../eras.md) voids them. So nobody is asked whether disks were restored, and `--disks-not-restored` is gone.
