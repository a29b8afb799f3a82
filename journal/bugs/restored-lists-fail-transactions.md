# After a restore, transactions on many lists failed at every try

**Found by** an independent tester, a model, with no fault. One `MULTI` pushed to 200 lists of 60 KB. After a restore or an import it was always refused as too large. At a round trip of 20 ms, 50 lists made it time out.

**Cause.** A list of up to 64 KiB is put as one record, and spills when it is next written. The transaction had to write all pages of all its lists, which count as its keys. A failed try converted none.

**Fix.** A transaction that has planned 512 KiB of pages leaves such lists as they are, if it adds little to them. Each call that succeeds converts a few more.
Spilling every list as it is put would also do, but makes a transaction of each, and so slows the restore of a whole wallet. That was not built.

**Cost.** Until they have been converted, those lists are written whole.

**Test.** `a_transaction_appends_to_many_lists_that_were_put_as_one_record`, with the mutant `restored-lists-all-spill-at-once`.
