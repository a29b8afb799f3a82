# After one `UNKNOWN`, a connection could never repeat its large `MSET`

**Found by** an independent tester, a model, before any release had it. With servers 60 ms away, each retry of an `MSET` of 2,000 keys timed out on a healthy cluster.

**The cause** was [the settling of unknown keys](reading-script-fails-every-watch.md). It went 256 keys at a time, inside the timeout, and the connection forgot them only if the whole call succeeded.

**The fix.** The connection forgets each key once it is settled, so every try gets further. A transaction with over 256 keys to settle is not forwarded, since a home does not report its progress.
A transaction with no `WATCH` does not settle the keys of its `MSET`s and plain `SET`s, since its own write ends the earlier one. Those keys are forgotten only if its reply is no error.
Settling all keys at once lost: it holds all their values, and still makes no progress on a cluster that is too slow for it.

**Many keys.** At first a connection that had reached 4,096 unknown keys no longer knew which they were. Each of its transactions then settled every key, for ever, so one with thousands of them could time out at each try. Emptying the set would let an unknown write overtake a later one.
Now each connection lists 8,192 keys, and the process has room for two million more, which takes up to about 36 MiB. A connection that finds that room used up lists the keys that it has settled instead, so every try still gets further.
That list alone lost, since each new key would cost a settle until the caller reconnected. `a_connection_with_many_unknown_keys_still_knows_which_they_are` failed before.

**The tests** are `a_transaction_that_fails_leaves_fewer_keys_for_the_next_to_settle` and `a_transaction_does_not_settle_the_keys_that_it_is_sure_to_write`. None covers the rule on forwarding. The fix costs an uncontended lock for each batch of results.
