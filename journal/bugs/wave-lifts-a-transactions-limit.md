# A transaction past its limit committed if a write was pipelined behind it

**Found by** an independent tester, a model, in 0.5.0. A transaction that wrote 400 kB was refused alone, and committed in a wave. So a program worked or failed by what shared its connection.

**Cause.** A wave could write 1 MiB, and nothing held its members to their own 256 KiB.

**Fix.** Waves and transactions now have [one limit](../transaction-limit.md). That counts what a transaction removes against what it adds, so one member's delete could still make room for another's growth.
A transaction that serves several requests therefore counts only what each command or script adds. If that passes the limit it applies nothing, and its parts run again by themselves.

**Cost.** A wave that adds over 4 MiB in all is halved, even if it removes as much. Before, that took 1 MiB of changed values.

**Test.** `a_transaction_past_the_limit_is_refused_whatever_is_pipelined_around_it`, with a `MULTI` and a script.
