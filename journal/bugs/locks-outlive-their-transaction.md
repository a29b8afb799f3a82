# Keys stayed locked for ever

An independent tester of transactions found it, and a tester of earlier leads found the fault in `sweep`. Both are models.

## How it showed

After one stall of 1.2 s and a gateway's crash, 15 of 48 keys refused every update a minute later, on a healthy cluster. A timeout during a short outage did the same with no crash.
And a job that swept and exited never freed anything.

## The causes

A transaction places its locks while it adds its entry, so a lock can have no entry, and a sweep sees only entries. A writer aborted such a lock only after one call had waited for the whole
patience. The stall had raised that above the gateway's timeout, and each retry counted from zero.

With no crash, the lock was a proposal that had been half accepted. The owner's cleanup found no intent and wrote nothing, which does not end a proposal. The owner dropped its entry, and the proposal
was adopted afterwards. The commit and `resolve` don't have this mistake, since they write the status record whenever the transaction is undecided.

`sweep` started its recoveries, and returned.

## The fix

- A client counts a patience from its first wait for that transaction, across calls. It remembers a wait for at least a minute.
- A process may live for one call. So a lock with no entry gets only the least patience once its transaction is 10 s old. This trusts the clocks for speed alone, since an abort is always safe.
- An owner aborts, in place of dropping its entry, if a lock was cut short or a cleanup failed. A lock that lands later is then removed at first sight.
- `sweep` waits for its recoveries, and fails if a stale entry is still there.

The first two need nothing from the lock's owner, so they free the keys that 0.2.0 has left locked.

## What was rejected

Aborting after every failed attempt would raise the abort count in each deadlock, and fail the other attempts that are opening entries in that record. Letting a wait go on in the background after its
timeout does nothing for a command that then exits. Judging a transaction with an entry by its age would abort every attempt of a slow client with a long timeout.

## Tests and cost

crates/quorate-engine/tests/transactions/locks.rs has a test for each of the four parts. In the testers' cases, the keys were free at most 4.4 s after the crash, and after 0.4 s of trying after the outage.
An attempt that times out makes the client's next one in that record start again once. [The rates](lifetime-counts-from-an-old-reading.md#tests-and-cost) did not measurably change.

Since [transactions take three rounds](../commits.md), an entry is saved before any lock, and a rollback shuts out a late one. The least patience now goes to an entry that is past its limit.
