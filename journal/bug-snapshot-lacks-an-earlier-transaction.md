# A snapshot had a write, and lacked a transaction that preceded it

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** A payment under `WATCH frozen` had validated, and its gateway was paused before the commit. The account was frozen, and then exported. The export had the freeze and lacked the payment,
which then committed. It had read `frozen` before the freeze, so no serial order has the exported state. That happened in about one try of four.

**Cause.** A transaction takes its place in the order when it validates, and its commit comes later. A get knows that, and waits if a key of an open transaction has changed. The snapshot took every open transaction for absent.

**The fix.** A round without changes is the last only if no open transaction may have been overtaken (`Decisions::is_overtaken`). Otherwise the command ends its hold, so that the transaction can end, sweeps if it may write, and goes on.

A get takes any missing lock for a possible sign of that, since a put may have erased the intent. Under load nearly every instant has a transaction that is still taking its locks, so a snapshot must know better.
A lock is known not to have been taken if no put ever wrote the key, if the entry lists the key's present put, or if the copy had that put two rounds before it first had the entry.

**Cost.** With a reader's credential and no gateway, a crashed client's transaction can make a backup fail until somebody sweeps. A reader's get of its keys times out in the same way.
If very many transactions read one key that changes all the time, and don't lock it, an instant without such a transaction may be rare.

**Tests.** `transactions/cuts.rs` in `quorate-protocol` pauses a real transaction at its commit, or at one lock. Two mutants named `snapshot-past-*` bring the bug back. The tester's script passed 115 tries.

**Rejected.**

- **Waiting for the decision, and adding the transaction if it commits.** A committed entry is dropped within milliseconds, and its keys' marks can be overwritten, so the decision is easy to miss.
- **Calling the copy the state after a crash.** That is true, and keeps every invariant, but the manual promises a state that a reader could have seen.
