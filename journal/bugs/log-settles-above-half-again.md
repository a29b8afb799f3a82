# The log could settle above its stated size

**Found by** a second reader of the fault tests, a model, while it looped a [restored test](../loosened-tests.md).

**How it showed.** With no slack, a log under overwrites should take at most 1.5 × (name + value + 300 B) for each key. In one of 20 runs, a store of 4,096 keys stayed above that for two minutes.

**The cause.** Compaction stopped at 1.40 times the records' allowed size. The rest of the half was left for the newest segment, the spare and the rounding of sizes, and those can take all of it.
In 28 runs the log settled at 1.438 to 1.498 times the stated size, so the limit lay just at the end of that spread.

A wrong guess was that old records caused it, since the failing test loads those. The test with only new writes had the same spread, and the highest figure.

**The fix.** Compaction stops at 1.36. Counting the spare and the newest segment's unfilled part would be exact, but a small store could then never get below its limit.

**The test.** The two tests `the_log_stays_within_half_again…` show it, though only in some runs. With the fix, both passed 100 runs of 100.

**The cost.** A log with no slack holds a tenth less garbage, so compaction moves about a tenth more. With the default slack it is about 4%. Both figures are estimates, and neither was measured.
