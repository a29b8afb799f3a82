# A snapshot had a write, and lacked a transaction that preceded it

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** A payment under `WATCH frozen` had validated, and its gateway was paused before the commit. The account was frozen, and then exported. The export had the freeze and lacked the payment,
which then committed. It had read `frozen` before the freeze, so no serial order has the exported state. That happened in about one try of four.

**Cause.** A transaction takes its place in the order when it validates, and its commit comes later. A get knows that, and waits if a key of an open transaction has changed. The snapshot took every open transaction for absent.

**The first fix** ended the rounds only at an instant at which no open transaction might have been overtaken. A second tester, also a model, showed that 200 connections with ordinary `WATCH` transactions
leave no such instant. Most of those transactions were doomed, but the hold kept them from aborting. The backup failed after 52 s.

**The fix.** `Decisions::overtaken` names those transactions. The command ends its hold, and polls each one's status record and two of its keys (`cut/follow.rs`):

| It sees | So the transaction |
|---|---|
| A lock that the copy lacks | Validates after the instant, and is left out |
| An intent gone, and then the entry still open | Never commits |
| The entry gone in the next step, or gone before an intent | Never commits |
| A commit, where the copy has every lock and a changed key that was only read | Is added to the copy. Since that change, every read of its keys has waited for its decision |
| Anything else | Is unknown. The command sweeps if it may write, and the rounds go on |

A get takes any missing lock for a possible sign of a put that erased an intent. Under load nearly every instant has a transaction that is still taking its locks, so a snapshot must know better.
A lock is known not to have been erased if no put ever wrote the key, if the entry lists the key's present put, or if the copy had that put two rounds before it first had the entry.
The second tester found that a round which a new map had cut short counted among those two, though it read nothing. Only rounds that make their gets count now. That has a script, and no test.

The first fix also left out any transaction that was known to lack a lock. That became wrong when merged transactions learnt to commit without a member whose lock has failed, and is gone.

**Cost.** With a reader's credential and no gateway, a crashed client's transaction can make a backup fail until somebody sweeps. A reader's get of its keys times out in the same way.
One missed decision costs another hold, which gets likelier as more transactions are overtaken at once. With 1,000 connections on 300 keys, a backup took three seconds.

**Tests.** `transactions/cuts.rs` in `quorate-protocol` pauses a real transaction at a lock, at its validation or at its commit. Four mutants named `snapshot-*` break these rules.

**Rejected.** Calling the copy the state after a crash. That is true, and keeps every invariant, but the manual promises a state that a reader could have seen.
