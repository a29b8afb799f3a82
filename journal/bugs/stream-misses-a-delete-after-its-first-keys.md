# A stream that stopped among its first keys missed their deletes

**Found by** an independent tester, a model. No release had it.

**How it showed.** `quorate changes` was stopped during its first reading of every key. A printed key was then deleted. The next run ended well, with no line for that delete, so a copy kept the key for ever.

**The cause.** No cursor was given until the scan had ended, so the next run began with a later one.

**The fix.** The cursor comes before the first key, and says that the scan is unfinished. A stream that resumes from it scans again, and then follows from that cursor.

**The test** is `a_stream_that_stops_among_its_first_keys_resumes_with_their_deletes`.
