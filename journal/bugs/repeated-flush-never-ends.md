# A repeated `FLUSHDB` stops making progress

**Found by** an independent tester, a model. It lost no data, and no release had it.

**How it showed.** With 800,000 keys on a busy machine, `FLUSHDB` answered `UNKNOWN`, and was sent again as the manual says. Two runs stalled with 80% and 95% of the keys left. With 200,000 keys it ended.

**Cause.** Each try listed the namespace from the start, and a deleted key keeps its record. Once reading those took a whole timeout, no try reached a live key.

**Fix.** A flush has no timeout as a whole. It goes on for as long as its caller waits, as in Redis, and each of its steps has the timeout. If the caller leaves, the gateway keeps its place, and the next flush begins there.
Keys may have been written behind that place, so `OK` still needs one whole pass. A key that another connection has replaced meanwhile no longer stops the flush, and only makes its answer `UNKNOWN`.

Only resuming was rejected, since its `OK` would have left the keys that were written between two tries.

**Test.** `a_flush_ends_although_reading_the_deleted_keys_outlasts_the_timeout`. Resuming has no test, since it depends on the machine's speed. In one run, a caller that gave up every 2 s emptied 800,000 keys within 50 tries.

**Cost.** One flush of those took 59 s, with four replicas and the gateway on two busy cores. A caller with a shorter timeout never sees `OK` while the deleted keys' records last.
