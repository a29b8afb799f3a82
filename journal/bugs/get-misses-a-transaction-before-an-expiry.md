# A get misses a transaction that preceded an expiry which was already seen

**Found by** an independent tester of real-time order, a model. A reviewer of 0.3.0 had suspected it from reading.

## How it showed

One transaction gave `lease` and `token` one deadline. Just before it, a caller watched `lease`, renewed it, and set `balance`, and its gateway was paused before the commit.
After the deadline, `GET token` answered null. A later `GET balance`, through a gateway 200 ms further away, gave the old value, and the `EXEC` then reported that it had found `lease` alive.
So the transaction preceded the expiry, which preceded a get that missed the transaction. All clocks were right, and nobody lied.

## Cause

A get that meets an open transaction may return the old value if the transaction's other keys are unchanged and alive. It took a key with no intent for one that had yet to be locked.
But a slow get can read that key after the commit and its cleanup. It then judged the renewed deadline, and not the one that the transaction had found.

## Fix

If a locked key has no intent, and no longer has the version that the entry lists, the get reads the status record again. Only an entry that is still open shows that no cleanup has come. Otherwise the get starts over, and finds the decision.

To count every such key as changed would be simpler. But a reader would then wait for a crashed transaction whenever one of its unlocked keys had been updated.

## Test

`a_slow_get_does_not_take_a_renewed_deadline_for_the_one_that_was_read`, in [reads.rs](../../crates/quorate-engine/tests/transactions/reads.rs), fails without the fix. It has a mutant.

## Cost

One more round for a get in that race. No other get changes.
