# An unknown EXEC had no id

An independent tester who recorded loads, a model, paused a gateway for 2 s. Up to 32 `EXEC`s then ended as `UNKNOWN` with no id to resolve, and some of them had committed.

## The cause

The connection's alarm gave up an overdue call before the client's thread had answered it. Only that thread knew the attempt.

## The fix

A transaction's caller and its attempts now share its stage under one lock. The attempt enters "committing" before it releases the commit, and may not once the caller has given up. A caller that gives up
gets the id or "not applied". If it has taken the id, the commit counts as unreported and leaves a receipt. The gateway's call keeps its own time and gives up in this way, and the alarm leaves calls alone.

## What was rejected

Sharing the old progress with the gateway could report a committed transaction as not applied, since the attempt noted the commit only after it had released it. Simply waiting for the client's thread would break the gateway's timeout.

## Tests and cost

See crates/quorate-engine/tests/transactions/giving_up.rs, which gives up after each round, and `an_overdue_exec_is_answered_by_its_call_which_alone_has_its_id`. The mutants are `late-caller-commits` and
`given-up-without-a-receipt`. Each transaction takes an uncontended lock a few times.
