# A client took too old a horizon for an absent key

**Found by** a reader, a model, who then enumerated answers. It is in 0.4.0 and 0.4.1, and needs a liar and a call, watch or stored version that is older than the grace.

**How it showed.** One member had dropped a delete, two still held it under the old horizon, and a liar showed "absent" under that horizon.
The key read as absent under the old one. So a watch held although its key had been written, and an applied update counted as not applied.

**Cause.** `Tally::missing_under` took the lowest horizon of any 2f+1 agreeing answers. The holders agree with "absent" only by its reach, and the honest member that gave the reach was not among those 2f+1.

**Fix.** Each part of the horizon is now the lowest at which the answers that don't exceed it make "absent" current by themselves. The f+1 members that give the reach are then among them.
"Absent" is current in just the same cases as before. A liar can raise the result only where "absent" needs its answer, and a client already waits for f+1 members to back a horizon.

**Test.** `no_liars_get_a_dropped_key_a_horizon_from_before_its_delete` tries 905,250 mixes of answers at f = 1 and 2, with the ballot and the clock behind separately. It failed before the fix.
Its mutant is `reach-comes-from-a-later-horizon`. It assumes that honest replicas show the horizon of their own drops, which took [a second fix](erasure-outruns-its-horizon.md).
