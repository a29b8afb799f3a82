# `--exclude` matched nothing, and an erased customer came back

**Found by** an independent tester, a model, who followed the manual.

**How it showed.** The wallet's guide named keys `balance/eve`, and the backup's guide said `--exclude eve/`. The restore excluded nothing, and exited with 0. `--prefix ann/` restored nothing, and `--prefix balance/ann` also rewrote `balance/anna`.

**Fix.** Each prefix must match a name before anything is written. A name in any shard of the backup counts, and so does one that has expired. Unless the restore merges, so does one that only the namespace has, since excluding new keys from an overwrite is a fair use. `--allow-unmatched` is for a standing list of erased customers.
Both guides now use `user/USER/...`. No prefix could choose one customer in the old layout. The first word keeps a user called `outbox` away from the outbox. The scripts have not changed, so a wallet with the old names works as before.

**Cost.** A prefix that the backup lacks makes the restore list the namespace until it has found one such name.

**The same kind.** `list --prefix` writes nothing, and an empty answer is its right one. No other bulk command selects by name.

**Test.** `a_prefix_that_matches_no_name_is_refused_before_any_write`, with the mutant `restore-takes-unmatched-prefixes`.

**A bug of this fix.** Another tester, a model, gave `--overwrite` a prefix that only the namespace had. The restore deleted those keys, and then refused its own second run, and its later shards. A run that finds a bookmark of the same keys and point now skips the check.
Shards share no bookmark, so a shard's `--prefix` must match in the backup, which no shard changes. All shards then refuse alike, before any write, and `--allow-unmatched` admits them. A second run that has no bookmark, as in a read-only backup, needs that option too.
The test is `an_overwrite_that_deletes_all_keys_of_a_prefix_is_not_refused_halfway`.
