# Calls that failed together passed each other's ceilings

**Found by** a developer, a model, from a trace of `bench/failures` and the code.

**How it showed.** After a stall of 150 to 300 ms beside liars, dozens of a home's attempts ended as aborted, though nobody had waited for them. Each ran again, which made the stall longer. That trace did not log ballots, so the cause is by elimination. The test shows the leap itself.

**The cause.** A call that keeps failing passes the highest ballot that any member claims, up to the client's own ceiling. It then signs a ceiling two seconds higher, which the next call passed in the same turn of the loop. So thirty calls put the ballots a minute ahead at once. An attempt aborts if a key's ballot is ten seconds past its entry's.

**The fix.** The client's own ceiling counts only as it was for the ballot that was refused. Calls that fail together then make one leap.

**Test.** `calls_that_a_liar_preempts_together_put_the_ballots_no_further_ahead_than_one_does`.
