# A stream missed a commit whose lock was older than its first cursor

**Found by** an independent tester, a model, as a lead from reading. The test below reproduced it on real replicas.

**How it showed.** A transaction locked two keys, and its commit was 20 s late. Meanwhile a new stream gave the old values. The commit was then saved and confirmed, but the tidying never arrived. A resumed stream said that it had caught up, with the old values. It would have stayed so until a writer tidied the keys.

**The cause.** A commit writes only a status record. An intent that a stream has been shown holds its cursor back, but a first cursor is the watermark, and lists leave out what is below it.

**The fix.** Whenever a stream begins, resumes or meets a new map, it reads the 256 status records. It gets each key that an entry lists, until that holds no intent, and has not caught up before it has read each once. An entry is saved before its intents and removed after them, so none is missed.

**What lost.** Lowering the first cursor to the oldest intent. A lock that is older than the grace would then have every new stream refused as too old.

**Test.** `a_stream_gives_a_commit_whose_lock_is_older_than_its_first_cursor` failed before.

**Locks of 0.3.0.** The first fix left those out. A commit of that release which only some members hold can surface when a writer settles its record, with no write of its keys. The stream took such a lock for a plain value, so it missed the commit until a sweep.
It now reads the 256 old records too, and an old lock counts as an intent while its record lists it. Counting every old lock would have had the stream read a stray one for ever.
`a_stream_gives_an_old_commit_that_surfaces_after_it_began` failed before. It runs on the model's registers, and this case was not shown on real processes.

**The cost** is 512 reads at each such start. A stream may take one more review, 200 ms, to say that it has caught up.
