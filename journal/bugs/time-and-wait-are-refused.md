# `TIME` and `WAIT` were refused outside scripts

**Found by** an independent tester, a model. rsmq could not make a queue, and a caller that sent `WAIT` after a saved write got an error.

**The cause.** Only scripts had `TIME`, and nothing had `WAIT`.

**The fix.** Each runs as a script that only calls it. So it takes its turn in a pipeline, works inside `MULTI`, and shares the scripts' clock. An answer at the moment of parsing would have told a time from before the connection's earlier writes.
`WAIT` answers 2f+1, the number of servers that have signed for each saved write.

**Test.** `time_and_wait_work_alone_and_in_a_transaction` failed before.
