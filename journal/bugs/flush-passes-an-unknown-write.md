# A `FLUSHDB` ran behind a write of unknown outcome in its pipeline

**Found by** an independent tester, a model, as a lead from reading. The test below shows that the flush began. No run has shown the write surfacing after it.

**The cause.** `UNKNOWN` fences its key's later commands in the pipeline. A flush names no key, and deletes only those that it finds. So a `SET` of an absent key could take effect after the flush had answered `OK`.

**The fix.** A flush that has yet to begin gets `NOTAPPLIED` if its connection has any key fenced. One that is sent after the caller has read `UNKNOWN` runs, and does not end the write of a key that it finds absent. The manual now says so.

**What lost.** Having the flush settle those keys. A connection remembers only hashes of their names.

**Test.** `an_unknown_outcome_fences_a_flush_in_its_pipeline` failed before.

**The cost.** Such a flush must be sent again.
