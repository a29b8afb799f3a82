# A put waited two seconds behind a writer whose clock was ahead

**Found by** the author of [the change that made puts read first](../no-blind-puts.md#what-else-got-worse), a model.

**How it showed.** One writer's clock was over a minute ahead. While f members were silent, only one member of a quorum might have its last write, and another client's put of that key waited up to two seconds.

**Cause.** A client believes one member's ballot only up to two seconds below a signed ceiling, unless it is within a minute of its own clock. If it believed the whole ceiling, it would sign one two seconds higher.
A liar could then show that to the next client, and drive the ballots up without end.

**Fix.** A ceiling also has its writer's own clock, to which no lead is added. So a client believes a claim up to two seconds past that time. No liar can raise that bound, since following it changes nobody's clock.

| Option that lost | Why |
|---|---|
| Fetch the write, and believe its signed ballot | One more round, and it does nothing for a promise or a restarted member's minimum |
| Use the other's ceiling for this one ballot, and keep no lead | A client's ballots would no longer only rise |

**Test.** `a_put_waits_for_no_ballot_of_a_faster_clock` was expected to fail. The simulator's check `Ballots` still bounds what liars gain, and is unchanged.

**Cost.** None.
