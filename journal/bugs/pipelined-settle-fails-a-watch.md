# A pipelined SETTLE failed another caller's WATCH

**Found by** an independent tester, a model, in 0.5.0. `SETTLE k` and `SETNX k 2` in one pipeline made an `EXEC` answer null, although nobody wrote `k`. That only causes needless retries.

**Cause.** A settle becomes an update once a write rides on it, and an update that saves anything gives its key a new stamp.

**Fix.** If none of the writes stores anything, the update saves nothing. The settle then starts again by itself, as it does after a refusal for room, and the writes follow it.

| Rejected | Why |
|---|---|
| Let no write ride on a settle | A crowd that sends `SETTLE` and a write would take turns, which `pipelines_of_a_remedy_and_a_write_of_one_key_do_not_take_turns` forbids |
| Let the update keep the stamp | Three kinds of update would need a third answer besides writing and not writing, and a settle must be saved even if its annotation is unchanged |

**Cost.** Such a pipeline takes three operations in place of one.

**Tests.** `a_settle_fails_no_watch_if_the_write_behind_it_stores_nothing` and `a_settle_is_no_update_if_the_writes_behind_it_store_nothing`.
