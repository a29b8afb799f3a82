# A reader waits for a transaction that crashed with half of its locks

**Found by** the author of [the fixtures of 0.2.0](../released-fixtures.md#release-020), a model. That release has it too.

## How it showed

A gateway was killed among 24 transactions of three keys each. A reader's gets of two of those transactions' keys then timed out, although nobody had written anything since. The manual said that a reader waits only after such a write.

## Cause

A transaction does not read a key before it locks it, and adds its entry meanwhile, so the entry names no version of that key. A get that meets one lock checks the other keys. One that has no lock looks as if a put had erased it
after the validation, in which case the transaction may yet commit. So the get waits for the decision, and a reader's credential can't abort.

## Fix

In that design the entry would have needed each key's version, which costs every transaction a round. [Now](../commits.md) no put can erase a lock, so a get does not look at the other locked keys at all.

## Test and cost

`no_reader_waits_for_a_crashed_transaction_that_has_locked_only_some_keys` in crates/quorate-protocol/tests/transactions/limits.rs was expected to fail, and now passes. Such a get reads fewer keys than before.
