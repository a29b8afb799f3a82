# A script that computed with 100 undeclared keys always timed out

**Found by** an independent tester of 0.5.0, a model. Another showed the same with far-apart elements of a long list.

**How it showed.** A script added up the balances that a set named, 20 ms from an idle cluster. Every try got `NOTAPPLIED`. With `or 0` behind the `GET` it succeeded.

**The cause.** A run takes a key that it has yet to be given for absent, and a missing page's element for empty. Arithmetic on either raises an error, so each run found one more, and each cost a round or two.

**The fix.** Such a run is followed by [a scout](../scouting-scripts.md), which guesses better, and only looks for what the next run needs.

**Tests.** `a_script_that_computes_with_many_undeclared_keys_needs_few_runs` and `a_script_that_parses_elements_of_many_pages_needs_few_runs`, and both testers' scripts in tests/known-issues/fixed.

**Cost.** A run that lacks keys for the second time, or fails for a page, is made twice. A run that counts is not affected.
