# A transaction that made over 256 lists long never succeeded

**Found by** an independent tester, a model. An `EXEC` that created 300 lists of 9 KB in a new namespace ran until its timeout at each try.

**The cause.** Each new long list needs a free slot for its anchor. The 256 slots double only when probes find none free, and the call's own choices were not saved yet. So it chose the same slots again and again.

**The fix.** A call counts the slots that it has chosen as taken. **The test** is `one_transaction_makes_more_lists_long_than_there_are_slots`, which timed out before. The fix costs nothing.
