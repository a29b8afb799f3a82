# In a full namespace, one refused key failed its whole batch

An independent tester who checked records of clients' requests, a model, found this.

## How it showed

`SETTLE`s of absent keys had spent a namespace's overdraft. Beside 36 more that were refused, about 60 `DEL`s of other connections of the same gateway ended as unknown.

## The cause

A vote covers a whole batch, so a replica refuses all of it for one item. The client sent the same batch again until its items failed together.

## The fix

The replica now checks every item, and names those that have no room before it refuses, as it does for unreadable records. The client then signs the others again without them.
Each member may cause one such split of an item's batch, so a liar can't make the client sign every item alone. The reply is part of wire version 4, so clients and replicas of 0.2.0 behave as before.

The same mistake held up the adoption of [open proposals on full disks](open-proposals-jam-full-disks.md).

## Cost

Nothing changes while a namespace has room. The other items of a refused batch wait for one timeout of their round, and are sent twice.

## Test

`a_key_that_has_no_room_fails_no_other_key_of_its_batch` in [shares.rs](../../crates/quorate-member/tests/hostile/space/shares.rs). In three runs of the tester's script, none of 9,808 deletes failed.
