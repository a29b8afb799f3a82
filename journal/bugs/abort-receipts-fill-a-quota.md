# Abort receipts fill a small quota (open)

**Found by** an independent tester, a model, in 0.4.0. It needs no fault.

**How it shows.** Callers watch about 100 small keys, which another gateway changes. The conflicts fill a quota of 1 MiB in 80 s. With every key deleted, `SET` is still refused.

**Cause.** An attempt that aborts after its first intent leaves a receipt of at least 424 B for 30 days, and the quota counts it.

**Why it is open.** A restore can bring back the intent without its status entry. Only the receipt then shows that the attempt aborted, and without it the intent counts as committed. These designs for freeing a receipt were thought through, and none was built.

| Idea | Why not |
|---|---|
| Let the receipt expire after a grace, if nobody was told the attempt's id | That serves `resolve`. But a copy that is over a day old could then commit a payment which had been refused |
| The same, only if the status record and all keys are in one group | A later change of the map can part them, and the restore of one group then has the same effect |
| Delete receipts when the namespace is full | The same again, and any writer could bring it about |
| Leave receipts out of the quota | A server can't tell them from other records, so a tenant could store anything that way |
| One record for many aborts | It is about twenty times smaller, but still grows, and every abort rewrites it |
| Fold old receipts into a bound in the status record, below which an attempt counts as lost | It gives no wrong answer. But a restore then leaves every key unreadable that a *committed* attempt had yet to tidy in the copy, and `resolve` forgets before its 30 days |
| Mark the intents of an attempt within one group as needing no receipt, and count one as lost if it outlives its entry | The same loss, for copies of different ages or after a move, and it does nothing for attempts over several groups |

A second look added the last two rows, and built neither. The copy of an intent is the same whether its attempt went on to commit or to abort, and deleting the key changes no copy. So for as long as a copy may be restored, something must
keep one bit for each attempt. Every design that frees it turns a full quota, which the operator can raise, into keys that a restore loses.

A real fix must do without the receipt: for example, a client could decide each intent from before a restore's era by something else than the absence of a record.

## Two fixes that were built

Both keep a receipt from being needed, since none can be freed. A watched key that is locked changes before any intent is sent, or not at all.

- **Lock every watched key.** That is `LOCK_WATCHES` in [limits.patch](../../experiments/transactions/limits.patch). It passes the known issue's test. But 64 payers that watch one fee, on the model's registers at 20 ms, fell from 794 payments a second to 531 through one client, and to 129 through eight. It was taken out.
- **Lock a watched key whose version is under a second old.** This stays. The version shows its age, so it costs no round, and a fee that seldom changes is not locked. Before, a busy key left a receipt each second, when the client forgot that it was contended. In one run of each, the tester's script ended with 1.2 MiB in use and `SET` refused before, and with 16 KiB after.

**What is still open.** A watched key that changes less often than once a second can leave a receipt with each change. So can a key that is only read and not watched, and a crash. No delete frees those.

**The cost.** For a second after each write of a key, the transactions that watch it take turns across clients. That lasts up to 11 s if the writer's ballots are ahead of the watcher's clock.

**Tests.** `a_race_on_a_watched_key_that_keeps_changing_leaves_no_record` has the schedule that used to leave a receipt. `known_issue_a_conflict_on_a_watched_key_leaves_a_record_that_no_delete_frees` now lets the key rest for 2 s first, and is still expected to fail.

## A third fix, which was taken out

Servers warn a writer once its namespace is within about 1 MiB of its quota. In this fix, a transaction that had such a warning started again and locked every key that it read. Locking is always safe, and namespaces with room paid nothing.
Each run below had real processes, a quota of 1 MiB, 300 small keys and six callers, for 20 s. Each was run once.

| Load | Without the fix | With it |
|---|---|---|
| Another gateway changes each watched key during `EXEC`, every 1.6 s | 1.38 MB in use, and `SET` is refused | 132 KB |
| Each transaction watches a new absent key, with no conflict | 135 KB | 1.05 MB, and `SET` is refused |

A lock on an absent key leaves a tombstone, so the fix filled the quota under a load that had been harmless. Locking only small keys that exist should avoid that, but was not built. It would keep only the last MiB of a quota from receipts, free none, and make readers of one key take turns there.

One design would need no receipt for a failed validation. An attempt with unlocked keys saves *provisional* intents, validates, and saves them again as final before it commits. A provisional intent that outlives its entry is rolled back.
It was not built. It changes the stored format, adds a write of every key to each such transaction, and crashes would still leave receipts.
