# A full namespace could not finish its transactions

Independent testers of transactions and of disks, both models, found it.

## How it showed

- 64 large `MSET`s filled a quota. Every key was then deleted, and the namespace stayed full for good.
- The locks of a crashed gateway could not be aborted, so their keys could not be deleted.
- Snapshots, and transactions that only delete, were refused.
- The small keys of 0.1.0 could not be deleted.

## The causes

A client refused every update that grows a record. But a cleanup grows a key, an abort may create a status record, and a committed entry is dropped only after its receipt, which is a new record.
A delete is padded, so it is longer than a small record of 0.1.0.

Letting those writes through was not enough, because of the replicas' overdraft. It counted every growing write and came back only when the namespace had room, so a few thousand
transactions would have used it up. It also refused the record that closes an accepted proposal, which left the key blocked.

## The fix

| Where | Rule |
|---|---|
| Client | An update may be allowed to enlarge a record, or also to create one. Locks, cleanups and expiry may enlarge. Status records, receipts and `settle` may create. Receipts are written by update, since a put is refused at its probe |
| Client | When a batch of one key's updates grows it, only those that grow it unallowed fail. The others run again |
| Transaction | A member that would grow a value fails alone, before the commit. A key with no record can't be locked, so the next attempt only reads it, which is enough for a snapshot or a delete |
| Replica | The overdraft counts what the namespace holds, with its open proposals, above the least that it has held since it became full |
| Replica | A quota never refuses the record that closes a proposal. That can take a namespace past its quota by its limit on open proposals, 64 MiB |
| Replica | Records of up to 256 bytes get three eighths of the overdraft, and other writes a quarter. So status records that have used it up can still get their receipts |
| Both | A record that is shorter than its size class counts as padded |

The wire is unchanged, and nothing depends on who left the entries, so a namespace that 0.2.0 left stuck recovers. Replicas of 0.2.0 keep their old overdraft until they are upgraded.

## What was rejected

- Keeping a committed entry without its values gives stale reads: a get sees the intent, then the empty entry, and returns the old value.
- An unpadded delete would show servers that it is one.
- Letting a lock create a record would leave a tombstone for each refused `MSET` of new keys, until the overdraft was gone.
- Allowing any record to grow by a few bytes would let a writer repeat that for ever.

## What is left

A replica knows a record's size only to 16 bytes. So the delete of a 0.1.0 record whose name has over 118 bytes, and whose value has under 14, may still count as growth there.
The client of an update has the plaintext, so it now lets every delete of an existing record through, and replicas store that from the overdraft.
`an_update_deletes_a_key_of_the_first_release_that_has_a_long_name` in crates/quorate-member/tests/hostile/space/shares.rs failed before that, and the check runs only for a record that grows.

A delete by a put, as from `quorate del`, is refused at its probe. Its client now reads the record, rewrites it with its padding from the overdraft, and repeats the put. That changes no value, and a record can grow so only once.
Deleting by the update itself was rejected, since only a put outranks another process's unknown put. Probing with a false length would tell servers that it is a delete.

`a_put_deletes_a_key_of_the_first_release_that_has_a_long_name` in that file failed before. On real processes, with 184 keys that 0.1.0 had written with names of 110 to 1,000 bytes, `quorate del` was refused for 75 before and for none afterwards.
Each delete now keeps a copy of its plaintext until it ends. One that is refused takes a get more, and one that needs the padding also an update and a second put.

The 64 MiB by which accepted proposals can pass a quota stay as a limit. An accepted proposal may have been chosen, so its record must be stored, or its key is blocked. And the operator can set or lower a quota while any number are open.

## Tests and cost

See crates/quorate-engine/tests/transactions/full.rs, the four tests after `over_quota` in crates/quorate-member/tests/hostile/space.rs, and crates/quorate/tests/commands/space/transactions.rs.
A transaction that grows a value asks its own client whether the group is full, which takes no round. In a full namespace, one with a new key takes two attempts to be refused.
