# A `SET` that was given up brought back a key that a recent deadline had deleted

**Found by** an independent tester, a model. A gateway with a clock 0.25 s slow deleted a key by a `PEXPIREAT` 0.1 s in the past. An older `SET` from a paused gateway then took effect.

**The cause.** A deadline counted as a delete, which ends the writes that were given up, only once the earlier of the two times had reached it.

**The fix.** It counts once the later time has. Ending a write that was given up is always allowed, so a doubt may go that way.

**The test** is `a_deadline_that_either_time_has_reached_counts_as_a_delete`. The cost is that such a command writes even an absent key, as one with an older deadline does.
