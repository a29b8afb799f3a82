# A read of a long list failed if it was awaited late

**Found by** an independent tester, a model.

**How it showed.** `execute(list.range(..))` of 20 kB, awaited after its timeout on an idle cluster, said that other transactions held the keys. The manual says that a call starts at once.

**The cause.** Only the get of the head began at once. The pages were fetched when the future was polled, against a deadline that had been running.

**The fix** runs the whole read on the client's thread, as updates and transactions were already. The gateway polls at once, and keeps its reads on its own threads.

**Elsewhere.** Each other `Running` in the library was read. Only `get_whole` and scans make later calls when polled, and each of those calls has a timeout of its own.

**The test** is `a_read_of_a_long_list_does_not_wait_to_be_polled`, which failed before the fix.

**The cost** is that the client's thread decodes the collection for a read, as it does for an update. That was not measured.
