# An export that was run again gave the state of the failed run

**Found by** an independent tester, a model, whose disk filled at the export's end.

**How it showed.** Six graces later the second run exited with 0. Its file lacked a confirmed order, and had a customer who had been erased.

**Cause.** The last stage, which removes outdated lines, kept no mark. So a run that resumed there never asked the cluster again.

**Fix.** That stage keeps the mark and the scan's end. A run that resumes finishes the removal, and goes back to copying changes. Beginning anew was simpler, but loses hours of a large export just when its disk is fullest. An export that 0.5.0 left in that stage does begin anew.

**The same kind.** A backup that resumes always ends with a new step, and a restore with a new comparison.

**Test.** `an_export_that_failed_at_its_end_has_the_later_writes_when_it_is_run_again`, with the mutant `export-resumes-an-old-state`.
