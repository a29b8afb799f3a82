# A link between gateways outlived its credential, and a forwarded write its gateway

Independent testers of the gateway, of stock clients and of untried leads, all models, found these.

## How they showed

- A thief kept a link to a gateway open. The owner renewed that gateway's credential, revoked the old one and rotated. The thief went on reading and writing.
  In the other direction, a renewed gateway went on forwarding to a peer that had only the revoked key.
- A gateway forwarded a write and was killed. The write took effect after `SETTLE` or `ERASE` had succeeded. Clocks 0.7 s apart did it with no death.
- A peer that was cut off from its group failed that group's commands for every gateway.

## The causes

After a renewal the agent only asked its peer to close, and ran its requests under the new credential. A forwarded write could begin at any time before a deadline
on the wall clock, whatever had become of its origin. And an origin passed each failure on.

## The fix

Only gets are forwarded. A get can be repeated and dropped at will, so the deadline, the wait for a lost agent and the messages `Closing` and `Alive` are gone.
Each end checks its credential before it takes any message, and closes the link if that has changed. An agent has a third of the timeout for a get. If it fails,
the origin reads the key itself, and forwards nothing for that group for 10 s. The link's protocol has a new name, so gateways of 0.2.0 don't link with later ones,
and each reads for itself.

A `SETTLE` that waits one timeout was rejected, since it rests on clocks and can't answer in time. So was a veto by the origin, which may die in silence.

The tests are in crates/quorate/tests/commands/gateway/forwarding.rs.

## What it cost

With tens of groups, writes lose the batching that forwarding gave them. That was not measured again, since it takes hundreds of machines.
[The earlier figures](../figures-of-0.2.0.md) bound it: without any forwarding, gateways reached 48 to 90% of the rate.
