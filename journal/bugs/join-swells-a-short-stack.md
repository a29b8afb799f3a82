# An `EXEC` that pushed to fifty stacks was refused at every try

**Found by** an independent tester, a model, before any release had it. It pushed 150 kB, and was refused for writing over 256 KiB.

**The cause.** [The joining of short runs](stack-fills-its-head.md) took all of a list's runs into its head. A list of under 8 KiB with no run does not spill, so each head stayed at about 7 kB.

**The fix.** A join at one end always leaves a run. Forcing the spill lost, since a list would have to remember that it was gathered.

**What is left.** If both ends are due at once, their two joins can still take all runs. That leaves a head of up to 8 KiB, like any short list's.

**The test** is `joining_the_runs_of_a_short_stack_does_not_swell_its_head`. The cost is one more run in a stack's head.
My first version of the test used pops, which left the list no page, so it failed before any join.
