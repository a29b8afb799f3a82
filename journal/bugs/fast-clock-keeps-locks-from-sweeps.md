# A crashed client's fast clock kept its locks from sweeps

**Found by** an independent tester, a model, as a lead from reading. The test below reproduced it on the model's registers.

**How it showed.** A client whose clock was 900 s ahead crashed with a lock. One sweeper aborted the transaction and stopped. The next left the lock in place, as it would have for 900 s. No get or write waits for such a lock, but a change stream keeps reading it.

**The cause.** A sweep rolls back an aborted entry only once its own ballots have passed the entry's limit. The sweeper that aborts the entry writes its record, and so learns how far ballots run ahead. One that found it aborted wrote nothing, and in an idle namespace never learned.

**The fix.** A sweep also writes the record if a stale entry's own ballot is above the sweeper's. It then waits for the limit as usual. No rule of safety changed.

**What lost.** Rolling back after a fixed wait. A thief's entry could then take a sweeper's ballots to any limit, which no replica had checked.

**Test.** `a_sweep_rolls_back_the_locks_of_a_client_whose_clock_was_ahead` failed before. The model's registers now give each client a lead, as the real client has.

**The cost** is one write. The sweeper's ballots then run ahead, as they would after any write of such a key.
