# One false bound stalled a merge after the peer told the truth

**Found by** the author of the lab's liars, a model, in `quorate-lab chaos --faults 1 --attack false-bounds`. No release had it.

**How it showed.** A rebooted replica went on waiting for a peer that had lied for only two seconds.

**Cause.** A merge must reach the ceiling, endorsement and horizon that a peer showed when its listing ended. The follower kept those until something else made it list again, whatever the peer said later.

**The fix.** A merging replica lists a peer again, a second later, if one of those bounds has fallen. Taking the lower bound at once would be cheaper, but the new listing needs no new argument for safety.
A peer that keeps lying still stalls a merge that needs it, as a silent one does.

**Test.** `a_rebooted_replica_rejoins_once_a_liar_gives_true_bounds_again` makes three reboots. Without the fix, one of four runs failed, and the others took 45 to 67 s. With it, runs take under 20 s.

**Cost.** Nothing for voters or beside honest peers. A liar could already make a merging replica list again, by changing its condition.
