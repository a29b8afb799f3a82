# A call that had often failed slept through its deadline

**Found by** [a search of the simulator's slow calls](../stalled-seeds.md#slow-calls-under-tiny-tables). One call paused past its deadline, and its client's next call of that key waited 20 s behind it.

**The cause.** The wait before a retry doubles with each failed ballot, so that a liar's refusals can't beat a slow member. It soon lasts as long as all the time before it. So a call whose obstacle ended in the second half of its timeout often failed without trying again.

**The fix.** A wait or pause that would run into the last four graces before the deadline ends there instead, which is about 100 ms before it nearby. So each call has one last ballot. Later waits are as before, so a call that still loses does not spin.

| Option that lost, on paper | Why |
|---|---|
| Wait for at most half of the time that is left | A slow member that needs more than that would lose to a liar in every call |
| No pause at all near the deadline | A crowd on one key would send hundreds of ballots each |

**The test** is `a_writer_that_has_kept_losing_tries_once_more_before_its_deadline`. Before, a put failed although its obstacle had gone 1.4 s before its deadline of 5 s. **The cost** is at most one more ballot for a call that fails.
