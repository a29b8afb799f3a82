# A returning replica takes a revoked writer's put

## Found

Two independent testers, both models, revoked a gateway that had a put in doubt. A replica that was then wiped, or had merely been stopped, took the put when it came back. Repair spread it over a saved update.

## Cause

A replica admitted credentials by whatever revocations it had, and took copies before it had any. It also listed a peer's facts only after it had read that peer's whole feed.

## Fix

After a start, a replica takes no write, copy or write-back until it has merged, or has listed the facts of 2f voting peers. A revocation is on f+1 honest members, so any 2f of the other 3f include one.
Waiting for 2f+1 was rejected, since with f silent the replica would never write again, but 2f others vote whenever its own vote is of use. A replica that does not vote needs 2f+1, since it may
have lost its own copy. Facts are listed before the first page, and between pages.

## What is left

A replica that keeps running while it is cut off from its peers and from `revoke`, but not from the revoked writer, still takes that writer's records. It can't tell that from a quiet group. Its peers can't
refuse the record later, since it may be a saved one from before the revocation. Asking peers before each write would close the gap, at the price of a round between servers in every put.

## Cost

A restarted replica refuses writes for a round trip to its peers, and for as long as it reaches fewer than 2f of them.

## Tests

The three tests in `tests/hostile/returns.rs` failed before the fix.
