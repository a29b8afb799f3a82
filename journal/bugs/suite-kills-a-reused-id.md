# The suite of Redis clients ended another test's replica

**Found by** a model, from a failed run of CI.

**How it showed.** `a_reader_needs_no_writer_after_a_power_cut_that_closely_follows_a_put` waited for a replica that had stopped cleanly 0.4 s after its start. The suite of Redis clients had ended in that second.

**Cause.** At its end the suite sent SIGTERM to every process that it had started, even one that had ended minutes before. A run of CI uses up all process ids many times. Only the times show that this was the signal's source.

**Fix.** It signals only the jobs that still run.

**Elsewhere.** The manual's tests and those of the known issues have process ids of their own.

**Test.** None.

**Cost.** None.
