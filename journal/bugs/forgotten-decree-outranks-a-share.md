# A forgotten decree outranked a later share

An independent tester of the operator's tools, a model, found it on real processes. It is fixed, except for a rotation that was made beside release 0.2.0.

## How it showed

The disks were copied during a rotation, and restored after it had ended. A second copy of the owner's file shared the key with a new credential, whose writes were saved. The first copy then ran `rotate --disks-restored`. When a group was
added, about half of those keys became absent.

## Cause

A complete decree outranks an unfinished one of its generation, whatever their serials. The complete one, from before the restore, lacked the new member, so merges passed over that member's records.

## Fix

Every command of the owner reads the register first. If that lists a member of the same rotation that the winning decree lacks, the command shares the key with it again before it goes on.

| Rejected | Why |
|---|---|
| Rank by serial before completeness | Programs of 0.2.0 would rank the two the other way |
| Do the same for generations that count by one | Two rotations can share such a number, and the new one would succeed while it kept a credential that it was to drop |

If a running client brings the old decree back, the member stays out until the owner's next command. [The procedure](../../docs/recovery.md#restoring-a-whole-group) stops every client, and rotates before any starts.

## Test

`a_forgotten_complete_decree_undoes_no_later_share`, on real processes. The mutant is `outranked-share-forgotten`. The tester's script failed before the fix, and passed three times with it.

## Cost

Nothing on the data path changed.
