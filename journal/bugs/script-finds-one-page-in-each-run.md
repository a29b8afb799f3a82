# A script that parsed an element of each of 40 long lists always timed out

**Found by** an independent tester, a model, in 0.5.0, 30 ms from an idle cluster. The same reads took 0.2 s inside `MULTI`.

**Cause.** A run takes an element whose page is missing for an empty string, and goes on to find more pages. A script that decodes it fails there, so each run found one page. Reading ahead looked only within one list.

**Fix.** If a later run of a call lacks a page too, the same command is tried on a copy of each of its other long lists, and their pages are fetched as well. That takes at most 64 KiB from one list, and stops once the call has 8 MiB.

**Cost.** A script that walks one long list may fetch pages of its other lists that it never reads.

**Not fixed.** A script that parses elements which lie far apart in one list still finds one page in each run. It can read them all first and parse them afterwards, which takes two runs.

**Test.** `a_script_that_parses_an_element_of_each_of_many_long_lists_needs_few_runs`.
