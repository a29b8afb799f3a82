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

`no_reader_waits_for_a_crashed_transaction_that_has_locked_only_some_keys` in crates/quorate-engine/tests/transactions/limits.rs was expected to fail, and now passes. Such a get reads fewer keys than before.

## What is left

A reader still waits if a key that the transaction only read has changed, or a value that it read has expired. The owner may have validated before that, and may only be paused. If it then commits, the old value was a wrong answer, and if it never does, the new one was.
Only a write of the status record decides it, which any gateway makes within seconds.

| Option, weighed on paper | Why not |
|---|---|
| Lock the keys that are only read | Every payment would queue on a shared fee table. An expiry can't be locked out at all |
| Let no commit pass the entry's limit, and have readers compare that with the watermark | A watermark follows the writers' ceilings, so it stands still in exactly the namespace that has no writer |
| Let no commit use a ballot from after its validation | The reader would still wait 10 s for the minimum ballot, and every preempted status write would need a new validation |

The first option was later built, as `LOCK_READS` in [limits.patch](../../experiments/transactions/limits.patch). The reader of the test below then gets its answer. But 64 payers that read one fee, on the model's registers at 20 ms, fell from 794 payments a second to 531 through one client, and to 129 through eight.
Every healthy namespace would pay that, to spare a wait that needs a crash and no writer. It was taken out.

`known_issue_a_reader_waits_for_a_crashed_transaction_whose_unlocked_key_has_changed` shows it.
