# Cheap intersections of sets counted as slow

**Found by** an independent tester, a model, before any release had it. A thousand `SINTER`s of a set of 3 with one of 40,000 took 6.9 s in place of 0.04 s. Each also waited for a worker, behind other connections' slow scripts.

**The cause** was [the bound on one connection's work](one-connection-stalls-the-others.md). Every command on several keys was charged eight times the size of each set, though an intersection walks only the smallest. `SMOVE`, `RENAME`, `COPY`, `ZMPOP` and `ZRANGESTORE` were charged so too.

**The fix.** The table of commands says which ones combine sets and which intersect them, and only the members that they search for cost more than their bytes.

**What is left.** A command that is truly costly, such as a union of sets of over 512 KiB, still shares the workers with slow scripts.

**The test** is `only_the_sets_that_a_command_walks_cost_more_than_their_size`. The fix costs nothing.
