# A transaction's id is cut short, and resolves as aborted

**Found by** an independent tester, a model, on the new core before its release.

**How it showed.** After a pause of the gateway, an `EXEC`'s `UNKNOWN` named its transaction twice. `QUORATE.RESOLVE` with the first id answered 0, although the transaction had committed.

**The cause.** An error is cut to 250 bytes in its middle. That left 46 of the first id's 80 digits, which is the length of an id of 0.3.0.

**The fix.** The gateway gives the id once, at the end, which is never cut. The test is `an_error_gives_its_transactions_id_only_at_its_end`.
