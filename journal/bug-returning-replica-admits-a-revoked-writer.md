# A returning replica takes a revoked writer's put

## Found

Two independent testers, both models, revoked a gateway that had a put in doubt. A replica that was then wiped, or had merely been stopped, took the put when it came back. Repair spread it over a saved update.
A third showed the same with a replica that kept running while it was cut off from its peers and from `revoke`.

## Cause

A replica admitted credentials by whatever revocations it had, however old its knowledge was, and took copies before it had any. It also listed a peer's facts only after it had read that peer's whole feed.

## Fix

A replica takes a write, a copy or a write-back only while 2f voting peers have listed their revocations in the last 10 s. A revocation is on f+1 honest members, so any 2f of the other 3f include one.
A replica that does not vote needs 2f+1, since it may have lost its own copy. A revocation that misses a server waits for those 10 s before it returns. This also covers a replica that was paused
with the put in its socket.

The listing runs beside the follower's pass, since a pass may wait for minutes on a slow page or a full disk.

| Rejected | Why |
|---|---|
| Asking only once, after a start | This was the first fix. A running replica can't tell a cut from a quiet group |
| Waiting for 2f+1 peers | With f silent the replica would never write again. 2f others vote whenever its own vote is of use |
| Asking the peers before each write | It needs no clock, but adds a round between servers to every put |
| Peers refuse the record later | It may be a saved one from before the revocation, or hide one |
| Ending the follower's pass when a list of revocations is unfit | It granted no lease anyway, and a liar that had been of use to a merge no longer was |

## What no fix can change

A put that a replica stored before `revoke` returned has an unknown outcome, and repair may spread it later. Its peers can't tell it from a saved one. A rotation ends it.

The lease rests on the rate of the replica's clock. A suspended machine whose clock stands still keeps its lease, and so does a replica of 0.2.0, which has none.

## Cost

A restarted or long paused replica refuses writes for a round trip to its peers. A group whose servers can't reach each other, though clients reach them all, stops taking writes after 10 s. It used to go on.
Each replica sends each peer one small request every 2 s. With a server down, `revoke` takes 10 s longer.

## Tests

The tests in `tests/hostile/returns.rs` failed before the fixes, except `a_follower_that_waits_for_a_page_renews_its_lease`, which guards against the lease's own cost.
`a_revocation_that_misses_a_server_outwaits_its_lease` covers the wait.
