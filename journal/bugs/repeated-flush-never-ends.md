# A repeated `FLUSHDB` stops making progress

**Found by** an independent tester, a model. It is open, and loses no data.

**How it showed.** With 800,000 keys on a busy machine, `FLUSHDB` answered `UNKNOWN`, and was sent again as the manual says. Two runs stalled with 80% and 95% of the keys left. With 200,000 keys it ended.

**Cause.** Each try lists the namespace from the start, and a deleted key keeps its record. Once reading those takes a whole timeout, no try reaches a live key. The cause was found by reading.

**No fix was tried.** The gateway could keep a flush's place, as it keeps a `SCAN`'s, but a resumed flush must not miss keys that were written behind that place before it was sent.

**Test.** `known_issue_a_repeated_flush_starts_from_the_beginning` counts the keys that a second flush reads.
