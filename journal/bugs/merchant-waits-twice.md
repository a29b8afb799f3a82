# A merchant's payments waited twice

**Found by** an independent tester, a model, in 0.5.0. It needs no fault, and no answer was wrong.

**How it showed.** Beside 3,000 callers who paid each other, a merchant lost half of its 600 payments a second, and they a quarter of theirs.

**Cause.** It was taken for a wait at the payers' keys. A trace of each attempt showed that those left out only a few members.

- The home admitted all transactions from one queue, in which each stood until nearly half of its timeout had gone. A merchant's payment then waited for the key's last attempt too, and was too late. The other payments' slowness had also shrunk the places to 512, where the merchant alone needed 2,000.
- A script counts as slow after one run of over 500 µs, and a slow script stayed at its origin. On a busy machine, a payment of 35 µs was timed at 0.7 to 10 ms dozens of times in a run. Now and then that gave the merchant a second home, whose attempts took turns with the first's.

**Fix.** Transactions that find a key taken have their own pool of places, with its own queue and limit. A script with a hot key goes home whether it is slow or not.

**Tests.** `a_merchant_loses_no_payment_while_others_overload_its_client` and `a_script_with_a_hot_key_goes_home_although_its_last_run_was_slow`. The tester's script is in `tests/known-issues/fixed`.

**Cost.** A client that has both kinds of transaction keeps at least 1,024 keys in flight under overload, and not 512. [The entry on payments at the limits](../payments-at-the-limits.md) has the figures.
