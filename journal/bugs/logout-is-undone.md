# A logout was undone

An independent tester of 0.3.0, a model, found it.

## How it showed

`SET`s ended as unknown while three of four replicas were killed. With those three back, `DEL` succeeded and `GET` found nothing. Once the fourth returned, 627 of 637 keys held their values again.

## Cause

Each `SET` was an open proposal on the fourth replica. `DEL` found the key absent and wrote nothing, so nothing ended that proposal, and a writer later adopted it. The history is linearizable, but nobody who logs a user out expects it.

## Fix

A write whose goal already holds is saved all the same. That covers `DEL`, `UNLINK`, `GETDEL`, an `EXPIRE` into the past, `PERSIST` and the library's `expire`. The library's deletes always wrote, and a transaction locks each key that it may write, which ends earlier proposals too.
In a full namespace the delete of an absent key fails as not applied.

A call that reports a failed condition stays a read: `SET NX`, `DELIFEQ`, a failed compare-and-swap, and an `EXPIRE` into the future of an absent key. The last is how sessions are touched, so a write there would let any made-up cookie store a record.
So does an update whose function chooses to change nothing.

## Tests

`an_unknown_put_undoes_no_later_command_even_one_that_changed_nothing` in crates/quorate-lab/tests/cluster/unknown_writes.rs, and two tests in crates/quorate-client/tests/library/unknown.rs.

## Cost

Deleting an absent key takes three rounds in place of one, leaves a small record, and fails a `WATCH` of that key, which Redis would not.
