# Pipelined GETs stored records, and filled a quota

**Found by** an independent tester, a model, in 0.5.0. It needs no fault. In 15 s, one caller that only read added 3,900 to 7,200 records. In a full namespace such reads spent the overdraft, and then deletes failed.

**Cause.** A wave of reads whose keys keep changing or expiring runs again as a transaction that locks them. That left two kinds of record:

- A lock on a key with no record is tidied into a tombstone, which stays for a day. Only a wave's first attempt spared such keys. Any transaction that read over 32 keys, and any `MGET` that had to lock, did the same.
- Each attempt that a deadline overtook aborted after its intents, and left a receipt for 30 days.

**Fix.** An attempt validates a missing key in place of locking it, unless it changes that key. It keeps the key's turn until then, as it already did for a wave's idle keys. Such a key held nothing from the beginning until the validation, so it does not matter whether its prepare saw a decided parent.
There are two exceptions, and neither holds in a full group:

- A member that writes something has declared the key as writable. A `SETTLE` of any such key must still wait for that transaction.
- The key has just failed a validation and is still missing, as when its horizon has moved. Only a lock can then hold it still.

An attempt with no writer leaves no receipt. Nobody has its id, and its intents differ from their old versions only by deleting values that it took for expired. Its cleanup waits until those deadlines have passed before it removes the entry, so an intent that a restore brings back may count as committed. If that wait fails, it saves the receipt.

The rule that refused a transaction with over 32 absent keys in a full group is gone, with `why_too_many` and `is_crowded_out`, since any number can now stay unlocked.

| Rejected | Why |
|---|---|
| Refuse a read with many absent keys in a full group, so that its wave is halved | It leaves the namespace that is not yet full, and `MGET` |
| Spare every missing key that stays unchanged | A script that was given up could commit after a `SETTLE` of a key that it might have written |
| Let a snapshot choose its instant by the deadlines, so that expiry never leads to locks | It is the better cure for waves that time out on expiring keys. But it is a new rule about clocks, which needs a model first |

I first took the tombstones for the whole bug. The receipts come from reading what each of those waves' attempts does.

**Cost.** An attempt with a member that leaves a missing key unchanged, such as a declined payment among merged ones, takes one more round, and saves two writes. I did not measure that.
If over 32 keys stay unlocked, a get that meets one of the attempt's intents waits for its decision. That used to hold only for waves.

**What a read still writes.** A writer's read deletes an expired value, which adds no record. A locking read puts intents on keys that have records, and has an entry in a status record, until it is tidied. If its client crashes meanwhile, the sweep leaves a receipt.

**Tests.** Those in the engine's `tests/transactions/traces.rs`, with the mutants in `traces.toml`.
