# A `SETTLE` before a refused write spun until its timeout

**Found by** an independent tester, a model. No release has the spin.

**How it showed.** In a full namespace, a pipeline had `SETTLE k`, a write that grew `k`, and `STRLEN k`. All three got `NOTAPPLIED` after 1.3 s.

**The cause.** Steps that are refused together [start again singly](refusal-fails-merged-commands.md). That rule spared the operations that change no value, but a settle is one of those and still takes writes along. So the same batch was tried again and again.

**The fix.** Only a get or a reading of the time is still shared, and neither serves a write. Also, a step now starts again at most once for lack of room, so no other kind of operation can spin.

**Test.** `a_settle_goes_on_without_the_write_that_was_refused_with_it` failed before. The tester's script failed on the last build. With the fix it passed three times, and its control once.

**The cost** is one round for the settle, in a full namespace alone.
