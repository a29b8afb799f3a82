# A snapshot dropped a key whose renewal was under way

**Found by** an independent tester who checked a record of clients' requests against the promises, a model. No release had snapshots.

## How it showed

`PEXPIRE` renewed keys shortly before their deadlines, and the gateway was paused for half a second. An `export` or `backup` that ran just after the old deadline exited with 0, and lacked 83 of 443 renewed keys in one run.
Each `PEXPIRE` then answered 1, so those keys had never expired.

With no fault, an export also held one of two keys that a transaction had given one deadline. The line that was left had a past deadline, so a restore showed neither key.

## Cause

A key's expiry changes no version. The snapshot followed an open transaction only if a version had changed, so it took the old content under the renewal's lock, and dropped that for its deadline.
Gets had the rule, and wait for such a transaction. The same held for a transaction that had only read a key which has expired since, and for a renewal that is too large for its status entry.

The second symptom came from [an earlier fix](bug-snapshot-omits-a-renewed-key.md), which stopped reading the clocks once writes were held. A deadline after that reading counted as alive, though a get had already deleted the twin.
That reading would also have hidden an open renewal from the new rule.

## Fix

An open transaction that has all of its locks is followed if any of its keys has expired by the snapshot's instant. If it commits, the copy has it. A large renewal is written by its cleanup, so it needs another round.
Under a hold, the last reading of the clocks is advanced by the steady clock.

The first form of this fix took an expiry for a changed read. A changed version also proves that the transaction did its reads before the instant, and an expiry does not. An independent tester of the fix, a model, got 11 of 40 exports
with an order whose last read came later, and without the writes that it had read. So an expiry now places a transaction only if it reads no key last, or its commit says at which version it did. Otherwise the rounds go on.

| Rejected | Why |
|---|---|
| Keep the key while a transaction lists it | It would have its old deadline, and be expired wherever it is restored |
| Read the clocks before every round | That takes a round trip from each hold, which a distant backup can't spare |
| Fail the round for a deadline that is in doubt | With a slow clock and short lifetimes, no round would end. By the earlier time the key is alive, and the copy has it so |

## Cost

Nothing on the data path changed. A backup with a reader's credential now fails while a crashed transaction holds an expired key, until a writer sweeps, as a reader's get of that key does. It waits for a paused one. Under a load of `INCR` with `PEXPIRE`, an export took about 1.0 s against 0.8 s.

## Tests

`a_copy_has_a_key_whose_renewal_is_open_as_its_deadline_passes` and `a_copy_has_a_transaction_that_has_read_a_key_which_has_expired_since` pause the writer at each of its writes in turn.
`a_copy_under_a_hold_has_no_key_whose_twin_was_seen_to_expire` runs on real servers. All three failed without the fix, and `an_expired_key_does_not_bring_a_later_read_into_a_copy` with its first form.
The mutants are `snapshot-past-an-expiry`, `snapshot-takes-expiry-for-a-read`, `snapshot-past-a-large-renewal` and `snapshot-by-stale-clocks`.
