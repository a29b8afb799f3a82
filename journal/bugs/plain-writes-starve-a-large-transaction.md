# Plain writes of one key starved any transaction of over 16 keys

**Found by** an independent tester, a model. Release 0.4.0 has it, and 0.3.0 does not. It needs no fault.

**How it showed.** Four callers sent `INCR` for one counter, 6 ms from the servers. Eight of eight `EXEC`s on that counter and 16 idle keys were refused, and so were all 160 of a pipeline of two-key `EXEC`s, which the gateway had merged. With 16 keys in all, each succeeded.

**The cause.** An attempt that reads in waves leaves each key's turn, and so does one whose client's window is congested. It prepared the key again only to lock it, after its functions had run. A waiting write always went in between, and every retry did the same.

**The fix.** The second prepare now comes before the functions, in [regain.rs](../../crates/quorate-engine/src/composite/transaction/attempt/regain.rs), and keeps its turn. An attempt with waves does that for all of its keys at once, if they fit the window, hold at most 4 MiB and are at most 1,024.
Any other attempt runs as before. If it fails, the next one compares each key with what the first found, and takes the turns of those that have changed, up to 16 MiB of them. These take no place in the window, so they block no other key. No rule of safety changed.

| Option | Why it lost |
|---|---|
| Keep the turns of the waves | Each wave has its own ballot, so two clients would wait for each other until a turn lapsed. The waves would also hold copies of values that they only count |
| Keep every turn on a retry | A transaction that is larger than the window would deadlock, or pass the window with all of its keys, in the middle of an overload |
| Mark the key whose lock failed | An attempt ends at its first conflict, so thirty busy keys would need thirty attempts |

**Tests.** These failed before, in [hot_reads.rs](../../crates/quorate-engine/tests/transactions/hot_reads.rs): `puts_fail_no_attempt_that_reads_its_keys_in_waves`, `puts_do_not_starve_a_transaction_that_is_larger_than_its_clients_window` and `puts_do_not_starve_a_transaction_whose_idle_keys_are_large`.

**The cost.** A transaction with waves that commits takes no more rounds than before. One that writes nothing takes one more, and so does a congested client's retry on a busy key. Keys that held over 16 MiB together, and all kept changing, could still starve a transaction.

**The bound of 16 MiB was later deleted.** The attempt holds those values anyway, within its own limit, so the bound saved no memory. Without it a retry can send that many bytes past the window, if all of its keys have changed since its first try.
`puts_do_not_starve_a_transaction_whose_busy_keys_are_large` was expected to fail at 18 MiB, and now passes at 30. It was not tried on real processes.
