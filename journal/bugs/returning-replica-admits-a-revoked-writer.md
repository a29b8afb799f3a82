# A returning replica takes a revoked writer's put

## Found

Two independent testers, both models, revoked a gateway that had a put in doubt. A replica that was then wiped, or had merely been stopped, took the put when it came back. Repair spread it over a saved update.

## Cause

A replica admitted credentials by whatever revocations it had, and took copies before it had any. It also listed a peer's facts only after it had read that peer's whole feed.

## Fix

After a start, a replica takes no write, copy or write-back until it has merged, or has listed the facts of 2f voting peers. A revocation is on f+1 honest members, so any 2f of the other 3f include one.
Waiting for 2f+1 was rejected, since with f silent the replica would never write again, but 2f others vote whenever its own vote is of use. A replica that does not vote needs 2f+1, since it may
have lost its own copy. Facts are listed before the first page, and between pages.

## What was left in 0.3.0

A replica that keeps running while it is cut off from its peers and from `revoke`, but not from the revoked writer, still takes that writer's records. It can't tell that from a quiet group. Its peers can't
refuse the record later, since it may be a saved one from before the revocation. Asking peers before each write would close the gap, at the price of a round between servers in every put.

That would not close it fully either. A put that the replica stored just before the revocation spreads in the same way, and nobody outside can tell the two apart. Only a rotation ends both.

## A lease, which was built and undone

Every 2 s a replica listed each voting peer's revocations. An answer granted a lease of 10 s from the request, and the replica took records only with leases from 2f peers. A `revoke` that missed a server waited
out those 10 s. The tester's script passed, and so did 3,500 seeds. Within the hour another independent tester, a model, stopped all writes with ordinary faults in three ways.

| Fault | Why writes stopped |
|---|---|
| One server could not dial one peer, and a third was stopped with the approval of `can-stop` | The first had one lease |
| A replica caught up at 100 kB/s while one server was down | Each renewal waited behind a fetch of 1 MiB, and had expired when it came |
| A proxy forgot the sessions to peers of 0.2.0 | Dialling again took longer than the lease |

A second session for renewals would mend the second, and faster dialling the third. The first is the rule itself: a replica that hears only f peers can't know that they are honest, so it must either stop or
take the risk. A revoked writer can plant the same put through one liar until a rotation, so the lease bought little for those outages. The simulator missed them, since it demands progress only once the faults have ended.

## Cost

A restarted replica refuses writes for a round trip to its peers, and for as long as it reaches fewer than 2f of them.

## Tests

The three tests in `tests/hostile/returns.rs` failed before the fix.

## The fix by eras

A replica that is cut off still takes the write. But its peers refuse a ballot of a closed [era](../eras.md), and it gives the write up once it hears of their horizon.
The test is `a_revoked_writer_plants_nothing_through_a_replica_that_was_cut_off`.
