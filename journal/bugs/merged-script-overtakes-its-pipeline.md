# A merged script overtakes its pipeline

**Found by** an independent tester, a model, with no fault and no liar. It was never released.

**How it showed.** A pipeline had a script on `a` and `b`, a push to `b`, and a script that declared only `a` but also pushed to `b`. All succeeded, and the last push came first, in 40 of 40 runs.
One of 33 recorded loads also had a cycle in its order. Its history was not kept, but a load that was biased toward this trigger gave a cycle at once.

**Cause.** A connection's waiting scripts run as one transaction. A key counted as declared if any of them had declared it, so the last script was not seen to stray. It ran beside the first, ahead of the command between them.

**Fix.** In a merged run, a key that is not the script's own marks it as straying and fails the group, which has applied nothing. The scripts start again, and that one waits for all earlier commands.

**Test.** `a_merged_script_does_not_take_its_neighbours_key_for_its_own` failed without the fix, which is also its mutant.

**Cost.** A search of the script's keys for each key that a merged script uses. It was not timed.
