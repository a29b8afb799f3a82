# One key that expired failed its whole attempt

**Found by** two independent testers, both models, in 0.5.0. It needs no fault, and no answer was wrong.

**How it showed.** About half of a merchant's payments failed if their payers had rate limits. Pipelines on a cache kept 38% of their rate, and some failed. With a round trip of 40 ms, a pipeline of 300 `GET`s failed whole while its keys expired.

| Cause | Fix |
|---|---|
| An attempt's first try had no lead, so any value that expired before it was locked failed every member | An attempt with several deadlines has its lead from the first try |
| A value that was due made all members wait until it could be deleted | If its members are the lesser part, they wait for that outside the scheduler |
| A wave's spared keys were validated after that wait, by when more had expired | It locks the keys that are due before the validation |
| A key that was only read, and was due, held up its attempt for five rounds or failed the validation | Its members leave, and lock it in their next attempt |
| Every key of a wave counted as sharing its deadline, so each attempt waited 100 ms for one | A gateway's own wave of commands with one key each marks none |
| A snapshot made three passes that could not agree, each of which waited for expired keys | A wave's snapshot gives up after a pass if two values are due during the next |

**A second bug lay under it.** On slow cores the tester's pipelines failed with no expiry too, in 0.5.0 as well. Waves of up to 32 reads ran side by side and left those keys unlocked, so a quarter of the attempts failed the validation because of another wave of the same gateway.
A wave that meets another transaction of its client now prepares all of its keys, and so is merged with it.

**Tests.** Those of `expiring.rs`, and `waves_that_share_keys_do_not_fail_each_others_validations`. The mutant is `wave-parts-a-transactions-keys`. The testers' scripts are in `tests/known-issues/fixed`.

**Cost.** A transaction with several deadlines no longer finds a value in the last three rounds of its life, and waits for it to expire. Before, that was so only from its second try. This [cost renewals their keys](timely-renewal-loses-its-keys.md), so it now holds only for reads.

[The entry on waiting](../waiting-in-attempts.md) has the numbers and the wrong guesses.
