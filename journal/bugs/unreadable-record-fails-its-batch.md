# One unreadable record fails its whole batch

## Found

The journal had admitted it. An independent tester, a model, showed it beside one liar that spoiled its votes, so that every write needed the damaged replica. Up to 100 of 250 increments of unharmed keys ended as unknown.

## Cause

A vote covers a whole batch. A replica that had to compare one item with an unreadable record refused the batch, and the client sent the same batch until its deadline.

## Fix

The replica names those items before it refuses, in a reply that is new in version 4 of the wire. If the batch has no quorum at its next timeout, the client signs it again in two parts, with the same versions.
That is what it does after a new map. Each member can split an item's batch once, so f liars cause at most f more copies. An orphan's key is named in the same way.

| Rejected | Why |
|---|---|
| Halving a batch at each refusal, with no new reply | Replicas refuse in the same words while a map switches or a decree is saved. Every batch in flight would fall into single items at the worst moment |
| Keeping the item aside and voting | The vote would need a second durable place for records, with its own bound |
| Refusing only the accept of that key | The liar's accept counts, so the store meets the same record |

## Test and cost

`an_unreadable_record_fails_no_key_of_its_batch` saved none of eight unharmed keys before the fix. The first attempt saved none either, since the check for cold records refused the batch before the write saw it.
A client or replica of 0.2.0 behaves as before. Other writes cost nothing more.
