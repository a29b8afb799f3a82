# Admitting a credential to a full decree took two rotations

An independent tester who followed the manual, a model, found it. It is fixed.

## How it showed

With 4,096 members, `rotate --keep NEW` was refused. After a rotation that dropped most of them, `share NEW` was refused too.

## Cause

A decree lists the members of the previous generation, so that their records verify until they are carried. It kept them even once it was complete.

## Fix

A complete decree that is full takes those members off, as it already did with earlier ones. Their records are void, and a full decree admits any writer's void record, so a restore can still be repaired.
If the first decree of a rotation has no room for the new credentials, `rotate` shares the key with them once the rotation has ended.

A second tester, a model, showed that the sweep's entry could take the last place from that share. A rotation that needs every place now has no sweep, as the manual says.

We rejected admitting unlisted writers in the previous generation while the rotation is under way. A thief that an earlier rotation dropped could then have its rubbish carried over saved values.

## Test

`one_rotation_replaces_the_members_of_a_full_decree`, on real processes. It fails under the mutant `full-decree-keeps-the-dropped`. `a_rotation_that_needs_every_place_admits_its_new_member` failed before the second fix.

## Cost

Nothing on the data path changed. A server of 0.2.0 that is rebuilt after a restore from before such a rotation passes over the records of the members that were taken off.
