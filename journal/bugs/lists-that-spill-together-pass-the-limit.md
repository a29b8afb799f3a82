# A transaction that pushed to 3,000 lists worked ten times, and was then refused for good

**Found by** a tester, a model, with a feed's fan-out through redis-py's default pipeline.

**Cause.** Lists that grow together are due to spill together. Each spill adds an anchor and a page to the transaction's keys, so 3,000 lists needed 9,000.

**The fix.** A transaction gives half of its spare keys to the spills of small heads, and leaves the other lists to later calls. A head of over 192 KiB still spills at once.

**What is left.** Pages count as keys, so a transaction that keeps adding more pages than it has keys to spare is refused in the end. A second tester pushed 500 B to each of 4,500 lists, which worked twenty times until their heads passed 32 MiB together. That is open. A refused call could spill its lists by themselves.

**Test.** `one_transaction_writes_thousands_of_lists_that_are_all_due_to_spill`, which failed without the fix.

**Cost.** The heads that are left are larger until their turn.
