# Thirty-two slow scripts failed each other, and held up plain commands

**Found by** an independent tester, a model, before a release. On a gateway with one core, 32 callers looped on a script of 80 ms. None succeeded, and pipelines of `SET`s took up to 4.8 s.

**The cause.** [Each slow run got a thread](slow-scripts-take-every-worker.md) at once. So each had 1/33 of the core, as did the threads that serve connections.

**The fix.** Runs start in order, one for each core and at least two. The next starts when one ends, or has run for 250 ms. Runs without scripts have a line of their own.

**Options that lost.** With a fixed number of workers, endless scripts keep all others waiting. A lower priority starves the workers on a busy machine, and they would still all end late together.

**The test** is `a_crowd_of_slow_scripts_on_one_core_starts_a_few_at_a_time`, which failed before the fix.
In three runs of the tester's script, 33, 30 and 0 scripts succeeded, and the slowest `SET`s took 0.4, 1.4 and 1.2 s. The last two runs shared the gateway's core with a loop of tests and a build. In three later runs without those, 40, 32 and 31 succeeded, and the `SET`s took at most 0.23 s. The control passed.

**The cost, and what stays.** On two cores, each endless script ahead in the line delays a slow one by 125 ms. Runs that need much more than 250 ms of CPU still overlap. A standing queue had [another fault](slow-scripts-all-start-too-late.md).
