# Reads of several keys showed half of a transaction

Three independent testers, all models, each found one way. None needs a fault.

| How it showed | Cause | Fix |
|---|---|---|
| About 1 in 130 `MGET`s showed a debit without its credit, if the same gateway ran the transfers | A multi-get that can't settle reads its hot keys under locks. That read was merged into the middle of an attempt, whose members share one mark. It saw some of them, and the other keys then showed all of them under a mark that was no longer new | A locked read runs before the attempt's other members |
| `EXISTS` of 12 keys that were created and deleted together counted 4 or 8 | Only `MGET` was checked and read again | `EXISTS` is too |
| `MGET` and a reader's snapshot gave three values and a null, as four keys of one transaction expired | Each get judged the deadline by its own times, and expiry changed neither the mark nor, for a reader, the version | See below |

## Keys that expire together

A deleted key no longer shows its deadline, and the client that deleted it may have had a faster clock. But that client's earlier time was not ahead of the true time, and this client's later time
is not behind it. So when a key that a transaction wrote is absent, and another has a deadline, the call reads the clocks once more. If the later time has reached that deadline, it waits until the
earlier has too, and reads the key again. Snapshots and transactions do the same, since a writer's could show half in the same way. A key that has expired for a reader also has a version of its own.

## What was rejected

Giving the locked read an attempt to itself is sound too, but every such `MGET` would then take a whole turn on the hot keys. Reading the live keys once more, with no wait, works only
while all clocks agree to within a round.

## Tests and cost

See crates/quorate-engine/tests/transactions/reads.rs, and `exists_of_several_keys_is_mended_like_mget`. Its two mutants went when multi-gets began to compare versions in place of marks.
The first version of the merged test passed without the fix: with instant gets, the multi-get settled between two commits and never locked. It now has one slow key.

A call that finds both an absent and an expiring key of transactions takes a round for the time, and an `MGET` also reads its keys again. With a wrong clock it may wait up to two seconds near a deadline.
An `EXISTS` that must read again fetches the values as `MGET` does, and needs the same memory. [The rates](lifetime-counts-from-an-old-reading.md#tests-and-cost) did not measurably change.

## What the fix broke

An independent tester of the fix, a model, found two refusals that 0.2.0 does not have. The fix stayed, since a refusal is better than half of a transaction. The second has [its own entry](one-member-starves-a-merged-transaction.md).

- `EXISTS` reads again as `MGET` does, so its values must fit in a reply. The second read would have to keep only whether each key is present, and other reads that share it need the values.
- Any absent key with a transaction's mark counts as one that may have expired. With a clock 1.2 s ahead and a renewed lifetime of 1 s, the wait for the other keys' deadlines never ends. Keeping the deadline in the tombstone would tell the two apart.
