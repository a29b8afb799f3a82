# A snapshot left out a key that never expired

**Found by** reading the first snapshots' code, and shown on the real programs by an independent tester of the operator's tools, a model.

**How it showed.** A session was renewed for 2 s every 0.3 s. About 3 of 120 exports that were paused for 3 s lacked it, and exited with 0.

**Cause.** The clocks were read after the last round. Any delay in between let the copied deadline pass, though the key had been renewed after the snapshot's instant.

**The fix.** The clocks are read before the first round, and again before each that asks for no hold. A deadline that had passed by then had passed at the instant.
A key that expires later is copied with its deadline, and is expired wherever it is restored. It costs a round trip for each of those rounds.

**The same mistake elsewhere.** A get reads the key again after it has read the clocks, so it does not have it.

**Test.** `a_copy_has_a_key_that_was_renewed_after_its_instant` keeps back the last round's lists until the old deadline has passed. The mutant `snapshot-by-late-clocks` brings the bug back.
