# Scripts that were merged read the same time

**Found by** an independent tester, a model. With 100 scripts in a pipeline, a limiter of five that logs attempts by the microsecond admitted all 100, and 100 debits left one line in a statement.

**The cause.** A run of merged scripts had one time. Two runs had separate readings of the clocks, so on one gateway 9 of 8,000 calls also went back, by up to 10 ms.

**The fix.** A gateway has one counter of microseconds, from which each run sets one aside for each of its scripts. A script that reads its time moves the run on to the next. That holds inside `MULTI` too.

**Test.** `each_script_of_a_connection_reads_a_later_time` failed before. Its mutant is `merged-scripts-share-a-time`.
