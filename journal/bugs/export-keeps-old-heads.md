# A slow export kept old long lists

**Found by** an independent tester, a model. No release had it.

**How it showed.** An export to a file that took over a minute exited with 0, but had long lists from before its instant. In two runs, 124 and 81 of 1,500 transactions were torn.

**The cause.** An export puts lists' heads aside, both from its scan and from the increment that it takes each minute. The record that came last won. But the scan reads ahead, so it could hand over an old head after an increment had given the new one.

**The fix.** Each record says where it came from, and every increment outranks the scan.

**Test.** `an_increment_outranks_what_the_scan_had_read_ahead`, with the mutant `export-lets-its-scan-outrank`.
