# Nine revocations between a group's copies and its restore left keys unreadable

**Found by** a tester, a model, in 0.5.0. The reference stated the limit, but a daily `revoke --expired` passes it in nine days.

**How it showed.** Payments ran on two groups while one group's disks were copied. Eleven revocations followed, and then that group's restore. Five of 500 accounts then gave `NOTAPPLIED` for good, and exports failed.

**Cause.** The copies had locks, whose entries had long been removed. A status record [remembers eight eras](erased-entry-reads-as-committed.md), to tell a removed entry from one that a restore has erased, and it called every older attempt lost. But most eras are begun by revocations and rotations, which erase nothing.

**The fix.** Since 0.5.0 each ballot names the last recovery. If an attempt's ballot names the same one as the last ballot that the record has forgotten, no restore lies between them, so the record had the entry. Nothing stored changes, and a 0.5.0 client reads the same records as before.

| Option that lost, on paper | Why |
|---|---|
| Remember every era | 29 B for each era in a record that each transaction writes twice. A year of daily revocations would add 10 kB |
| Remember one ballot for each recovery | A 0.5.0 client would take the dropped eras' attempts for erased, and so undo half of a committed one |

**What is left.** A lock that nobody reads for eight eras *after* a restore is still lost, but the first sweep after a restore reads every key. The ballots of 0.4.1 name no recovery. So if that release restored the status records' group, and a lock then stayed unread for eight eras and under 30 days, it now reads as committed. The same goes for a salvage that 0.5.0 signed offline, which closed nothing. The manual already says that a restore can leave such a transaction in part.

**Tests.** `only_a_restore_between_an_attempt_and_the_forgotten_eras_loses_track_of_it` is the model: it runs the real record through 500 random histories of revocations, copies and restores, beside the truth. It failed without the fix. The mutant is `forgotten-recovery-is-ignored`.
`an_entry_that_was_never_added_reads_as_aborted_for_eight_eras` keeps its verdicts, and its later ballots now name the restore that erased the entry, as real ones do.

**Cost.** One comparison when a get meets a lock.
