# An `MGET` of over 16 keys stalled the writers of its busy keys

**Found by** an independent tester, a model, in 0.5.0. Beside 500 `MGET`s of 17 keys a second, 5,000 writers kept a quarter of their rate, and hundreds of their increments failed.

**Cause.** There were two. A read of over 16 keys locked them at its own gateway, so the home's writes waited behind each gateway in turn.
And an update went to the home of the transactions only if its own gateway had transacted on the key. With readers at some gateways, a key had two homes for good.

**Fix.** A snapshot gives the keys that keep changing to a *locker*, which reads them at their home. The gateway still checks that the others held still around that. The home of the transactions announces its hot keys, and all gateways send their updates there.
An update of such a key also stays on the client that runs the transactions, where a helper would have been their rival. [Another entry](../where-calls-run.md) has the options and figures.

**Tests.** `a_wide_read_locks_the_keys_that_keep_changing_at_their_home`, `the_updates_and_the_transactions_of_a_key_have_one_home`, and `a_locker_reads_only_the_busy_keys_and_the_others_must_hold_still_around_that` with its mutant.

**Cost.** Every gateway that has a hot key keeps a link to the home of the transactions. A home hashes the name of each key that it is sent once more.

**Where else.** Waves and scripts that only read already went home through `Errand::read`. A script's undeclared keys, a read of over 1 MiB and the library's snapshots still lock at their own clients.
