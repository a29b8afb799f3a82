# A carry that was cut off woke in the next rotation

Two independent testers, both models, found it: one with a slow `get`, and one with the owner's own `rotate`.

## How it showed

A put reached one server only. During a rotation a client proposed to carry that value, and was cut off before any server had the proposal. The rotation carried the
saved value instead, and the application updated the key. When the client came back in a second rotation, the unsaved value replaced those updates. With a thief's put
it undid half of a committed transfer, and a delete. No server lied.

## Cause

A get, a failed comparison and a rotation's own carry all stake the carry as their own proposal, so that they can end once it is saved. When a generation closed, `strand` took any
own proposal for a write that the rotation had caught, and such a write is carried if it outranks what the replicas hold. A carried version's tag is the old counter, and the tag is compared before the step.
So the loser outranked the winner and all of its successors.

## Fix

`strand` keeps a proposal only if an update of the batch wrote. The others begin again, as they already did when outbid. It costs nothing.

We rejected a second rule that was proposed, that an unchosen proposal with counter 0 and another tag than the base has lost. The base may be a later put, and the
proposal may have been chosen and read before it, so the update would be applied twice.

A review found a neighbour. `Version::follows` accepts a later generation, so a liar could show a pursuer its own record, carried, and the pursuer would take that for a rival's. Only the
verifier's refusal of an unknown generation stopped it. `pursue` now checks the generation itself.

A client of 0.2.0 still has the bug, and no replica can tell its proposal from a proper one. So the upgrade must come before the next rotation.

## Why a million seeds missed it

Our first directed schedule played the whole bug, and passed. The value that comes back is always that of a put with an unknown outcome, or a thief's, and linearizability lets
such a put take effect at any later time. `Durable` compares versions, and the wrong value had a higher one. So no check could fail, however many seeds ran.

`Settled` now also fails if a value is carried from a generation in which it was never more than a proposal to carry it. Chance also seldom held one client for two rotations. So a quarter of the
rotating seeds have a long, mild storm with few puts, and cut a client off or kill it as it proposes a carry.

That alone found nothing in the seeds that 100 s allowed. The rotation began too late, and every client carried the same record. Now it begins at once, the thief writes to a server that the owner does not hear from, and
the clients that were cut off come back as the second rotation closes the generation. With the old rule, three of the first 317 rotating seeds failed.

With the fixes, 3,000 of the new seeds and 4,000 of their first form gave no wrong answer. One failed `Liveness`, since the simulator's owner was never woken to reissue a lost checkpoint, which is mended.
One of the first form failed `Drained`, with f = 3 and a liar that signed incarnations without end. We did not trace it further.

## Tests

`a_carry_that_lost_does_not_come_back_in_the_next_rotation` on real processes, the schedule `lost-carry-meets-a-rotation`, and
`a_carried_record_is_no_successor_to_a_pursuer_of_the_generation_before`. The mutants are `read-is-stranded` and `pursuit-ignores-generations`.
