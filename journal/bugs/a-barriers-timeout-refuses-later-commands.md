# After a new script timed out, its caller's next commands were refused

**Found by** an independent tester, a model. Release 0.4.0 has it too.

**How it showed.** A script's first run timed out. A `GET` and a `SET` that were sent after that reply got `NOTAPPLIED` within a millisecond.

**The cause.** A full connection assumed that it had left input unread, and a barrier makes it full. After a timeout, unread input and whatever follows within an eighth of the timeout count as the rest of the same pipeline.

**The fix.** A full connection whose buffer is empty reads once more, and counts as drained if nothing has come. That covers every way to be full, so also listings and single commands of very many keys.

Testing for input after the commands have run would leave a race. The reply has been sent by then, and a quick caller's next command would seem to have waited.

**Test.** `a_barrier_that_times_out_refuses_only_what_waited_behind_it` failed before. The tester's script failed on the last build. With the fix it passed three times, and its control once.

**The cost** is none, since a full connection already read ahead.

## With a command behind it

An independent tester, a model, found that one command behind the barrier brought the bug back. The gateway took whatever came in the next eighth of a timeout for the rest of the pipeline.
It now does so only if it has read 16 KiB since it was last up to date, or a request is unfinished. A sender of less has nothing waiting. The test had spared that case, and now checks it. The tester's script passed once. The cost is a counter.
