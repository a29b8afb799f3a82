# Pipelined `SDIFF`s of a small set less a large one were slow, and failed

**Found by** an independent tester, a model. 1,000 `SDIFF`s of 3 members less 52,000 took ten times as long as in 0.4.0. Over 900 of as many `SDIFFSTORE`s from go-redis got `NOTAPPLIED`.

**The cause.** A difference hashed every member of the other sets, and so counted as slow, and none was merged. [The fix for intersections](cheap-intersections-count-as-slow.md) had left it so.

**The fix.** It searches each set that is larger than the first, and is charged for that. Searching every set lost, since a large set less thousands of small ones would take their product. `ZDIFF` shares the code. A union must go through all members anyway.

**The test** is `only_the_sets_that_a_command_walks_cost_more_than_their_size`, whose rows for differences failed before the fix. It has no cost.
