# A merge fell behind live writes

**Found by** a developer, a model, in a trace of `bench/main-job`.

**How it showed.** About one in three merges under 50,000 writes a second took 5 to 25 s in place of one, and twice the CPU of a voter.

**The cause.** A receipt that came ahead of its batch was dropped while its peer was being listed, and a new incarnation forgot the receipts that it had counted. Beside f liars no write then had 2f+1. Each took a hint for each member, a lookup and a fetch, which is slower than the writers.

**The fix.** Such a receipt waits for its batch, and receipts outlast the replica's own incarnation. [The entry](../merges-under-load.md) has the rest.

**Tests.** `a_receipt_that_comes_ahead_of_its_batch_counts_while_a_listing_lasts` and `a_new_incarnation_keeps_its_peers_receipts_and_not_its_own`.
