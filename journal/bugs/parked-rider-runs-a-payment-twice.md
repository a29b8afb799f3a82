# A short stall ran a long pipeline's payments twice

**Found by** an independent tester, a model, in a fix that was never released.

**How it showed.** One connection pipelined four payments among 5,000 `SET`s, and two servers paused for 1.2 s. Two debits were confirmed, and four were stored. With other commands, the connection's task panicked.

**The cause.** A merged call ends its riders' steps, and takes them out of the idle ones. The fix for pipelines behind a slow write had put such steps in a second list, which nobody purged.
The ended step came back, and was counted for the call before it, which was running and so started again.

**The fix.** The second list is emptied into the idle ones before any result is handled. That covers the riders of a mend too, which by reading had the same fault. A step that belongs to no call now panics, where it took its neighbour.
Purging both lists in each place lost, since the next kind of rider would forget one again.

**The tests.** `a_slow_merged_call_in_a_long_pipeline_has_no_other_run_twice` paid twice before the fix, and its mutant is `ended-rider-stays-in-line`. `a_slow_mend_in_a_long_pipeline_answers_all_its_riders` passed before it too.

**The cost** is none, since those steps were moved a moment later anyway.
