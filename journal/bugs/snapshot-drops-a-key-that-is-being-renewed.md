# A snapshot dropped a key whose renewal was under way

**Found by** an independent tester who checked a record of clients' requests against the promises, a model. No release had snapshots.

## How it showed

`PEXPIRE` renewed keys shortly before their deadlines, and the gateway was paused for half a second. An `export` or `backup` that ran just after the old deadline exited with 0, and lacked 83 of 443 renewed keys in one run.
Each `PEXPIRE` then answered 1, so those keys had never expired.

With no fault, an export also held one of two keys that a transaction had given one deadline. The line that was left had a past deadline, so a restore showed neither key.

## Cause

A key's expiry changes no version. The snapshot followed an open transaction only if a version had changed, so it took the old content under the renewal's lock, and dropped that for its deadline.
Gets had the rule, and wait for such a transaction. The same held for a transaction that had only read a key which has expired since, and for a renewal that is too large for its status entry.

The second symptom came from [an earlier fix](snapshot-omits-a-renewed-key.md), which stopped reading the clocks once writes were held. A deadline after that reading counted as alive, though a get had already deleted the twin.
That reading would also have hidden an open renewal from the new rule.

## Fix

An open transaction that has all of its locks is followed if any of its keys has expired by the snapshot's instant. If it commits, the copy has it. A large renewal is written by its cleanup, so it needs another round.
Under a hold, the last reading of the clocks is advanced by the steady clock.

The first form of this fix took an expiry for a changed read. A changed version also proves that the transaction did its reads before the instant, and an expiry does not. An independent tester of the fix, a model, got 11 of 40 exports
with an order whose last read came later, and without the writes that it had read. So an expiry now places a transaction only if it reads no key last, or its commit says at which version it did. Otherwise the rounds go on.

A second tester of the fix, also a model, found two more regressions:

- In 8 of 24 exports, a followed transaction had read the clocks after the instant, and found another key expired. So it is now placed only if its other keys are still alive when its commit is seen. None of 16 exports showed it afterwards.
- Under a rate limiter's load, an export 35 ms away failed in three runs of three. Nearly every round had transactions on keys that had long expired, and their entries were gone before the export could read them.
  A transaction reads the clocks after its entry is saved, so a key that had expired before then no longer counts. That tester's exports then took 3 to 7 s, as they did before the fix.

| Rejected | Why |
|---|---|
| Keep the key while a transaction lists it | It would have its old deadline, and be expired wherever it is restored |
| Read the clocks before every round | That takes a round trip from each hold, which a distant backup can't spare |
| Fail the round for a deadline that is in doubt | With a slow clock and short lifetimes, no round would end. By the earlier time the key is alive, and the copy has it so |

## Cost

Nothing on the data path changed. A backup with a reader's credential now fails while a crashed transaction holds an expired key, until a writer sweeps, as a reader's get of that key does. It waits for a paused one. Under a load of `INCR` with `PEXPIRE`, an export took about 1.0 s against 0.8 s.

One cost stays open. If many transactions lock keys within a few rounds of their deadlines, a distant backup still misses decisions. With keys that were reused about as they expired, one of three exports failed, one took 44 s and one 5 s, against 3 to 6 s before.
The fix was kept, since that failure is loud and the old copy was silently wrong. Reading the outcome from the key's next version would be unsound, because a cleanup shares its instance with later updates.

## Tests

`a_copy_has_a_key_whose_renewal_is_open_as_its_deadline_passes` and `a_copy_has_a_transaction_that_has_read_a_key_which_has_expired_since` pause the writer at each of its writes in turn.
`a_copy_under_a_hold_has_no_key_whose_twin_was_seen_to_expire` runs on real servers. All three failed without the fix, and `an_expired_key_does_not_bring_a_later_read_into_a_copy` with its first form.
`a_copy_has_no_transaction_that_may_have_seen_a_later_expiry` failed without its rule, and `a_copy_follows_no_transaction_whose_key_had_expired_before_its_entry` has the other.
The mutants are `snapshot-past-an-expiry`, `snapshot-takes-expiry-for-a-read`, `snapshot-past-a-large-renewal` and `snapshot-by-stale-clocks`.

## On the core of ballots

An attempt now runs its function before it locks, and its intents hold the result and the deadline that it relied on. So a copy [follows only an attempt whose premises have failed](../single-key-calls.md#backups), and none can have seen a later expiry.
A distant copy learns the decision from the status record or from a key's stamp. It needs another round only if an abort followed on that record, and every changed key has been written again.
The tests are in `tests/transactions/cuts.rs`, where the distant case now passes.
