# A client that outlived a restore of its group replaced later writes

The journal had admitted the first form. An independent tester of the operator's tools, a model, showed both on real processes. Ballots have ended it.

## How it showed

All of a group's disks were restored while a gateway was running or paused. Another gateway then saved `SET`s.

- The first gateway sent its chosen `INCR`s again, or the cleanup of a transaction that had ended. They replaced 14 to 24 of 24 keys.
- A connection that had watched a balance of 1000 committed over a withdrawal that was saved after the restore.

## Cause

A restore takes the history back, and the client still holds a part of the future that was erased. Its successor has a higher step than anything saved since. And an update's version is its base's with the step raised, so versions recur with other values.

## Why it stayed in 0.3.0

The brief's guarantee needs one honest copy of each saved write. With every disk rolled back, every member answers as a liar would. A client can't tell that from a power cut either, since in both each member returns in a new incarnation, with whatever is on its disk.

| Option | Why not |
|---|---|
| Withhold an update from a member whose standing shows 2f+1 new incarnations since the update's prepare | This would end the first form. But every update that is in flight at a power cut would then end as unknown, and it does nothing for versions, for puts in doubt or for a transaction that spans groups. Clients would still have to be stopped |
| Mix the record's digest into the version that callers get | Status records list versions, and clients of 0.2.0 compare them. Applications may have stored them too |
| A replica refuses a successor whose base it does not hold | A lagging replica must take one, or f liars could stop the key |

So the first step of [the procedure](../../docs/recovery.md#restoring-a-whole-group) stops every client. That also ends a third form, in which a gateway that knew later incarnations made the restored group `lost`.

## Tests and cost

No code changed.

## The fix by eras

A ballot follows its writer's clock, so a later write outranks an erased one, and a version never recurs. That holds even before the restore's [era](../eras.md) begins.
A ballot that was [ahead of the clock](paused-write-outlives-a-restore.md) still broke that, until clients withheld such writes.
Both scripts are now passing tests, in `commands/gateway/restores.rs`.
