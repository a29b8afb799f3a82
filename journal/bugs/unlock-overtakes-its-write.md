# A pipelined unlock overtook its write

**Found by** an independent tester, a model. Every earlier release has it, and the manual named it as a difference from Redis.

**How it showed.** Four workers moved money under a lock, and pipelined `MSET payer payee` with `DEL lock`. With no fault and no error, 200 payments left balances of −164 and 196.
A second script pipelined two `MGET`s that had a key in common, and the second showed an older state than the first.

**The cause.** The gateway kept only each key's commands in order. A `DEL` takes two rounds and an `MSET` three, so the next worker took the lock and read the old balances. The first gets of the second `MGET` did not wait for the first one's later passes.

**The fix.** A connection's commands run in [waves](../ordered-pipelines.md). The old behaviour needs `--unordered-pipelines`.

**Tests.** `an_unlock_does_not_overtake_a_slow_write` and the rest of the gateway's `tests/waves.rs` fail without the waves. `each_connection_keeps_its_order_under_faults` records real pipelines,
and `the_check_rejects_unordered_pipelines` shows that its check finds the old behaviour.
