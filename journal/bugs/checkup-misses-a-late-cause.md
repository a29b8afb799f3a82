# A checkup misses a cause that arises while it runs

**Found by** the whole test suite on an overloaded machine: `an_honest_server_whose_disk_is_full_is_behind` called an honest server stale.

**Cause.** A checkup read each server's report at its start, waited up to its timeout for repair, and then judged by that old report. The likely schedule is that the server had fetched the record, so it no longer said that it was catching up,
and its commit had not yet found the disk full.

**Fix.** Before it blames a server that has given no cause, the checkup asks for its report again. Either report will do, since a cause may also have ended meanwhile.

**Test.** `a_cause_that_arises_during_a_checkup_counts` hides the cause until a key has been read several times. It failed without the fix.

**Cost.** One more request, to a server that is about to be blamed.
