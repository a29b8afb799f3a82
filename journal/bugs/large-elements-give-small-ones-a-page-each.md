# Two large elements gave thousands of small ones a page each

**Found by** a tester, a model. 0.5.0 had it too.

**How it showed.** One `RPUSH` of two elements of 530 kB and 9,000 of 20 B was refused for having over 8,192 keys. A list of that shape that had been pushed in parts could be backed up, and then never restored.

**Cause.** A run's pages all have as many elements. A spill halved that number until the first page fitted a record, and kept it for the whole run.

**The fix.** If the number has fallen to under a quarter, the run ends where a page of the usual size fits again. Each such end takes over 1 MiB of large elements, so the runs stay few.

**Test.** `two_large_elements_leave_the_small_ones_beside_them_their_usual_pages`, which failed without the fix.

**Cost.** Such a list has up to two runs for each MiB.
