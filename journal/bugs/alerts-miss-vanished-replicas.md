# The alerts missed replicas that service discovery had dropped

**Found by** a tester of defaults, a model, with promtool.

`QuorateGroupHasNoMargin` and the dashboard took a group's size from its scrape targets. Discovery drops the target of a deleted pod, so seven voters of ten looked like a whole group of seven, though one more fault would stall it.
`QuorateReplicaDown` was silent too, since it needs a target.

## Fix

Both take f from `quorate_replica_faults`, and from the targets only if no replica answers. They use the largest f, so a liar can raise a false alarm and can't hide a true one. The new `QuorateReplicaMissing` fires if a group has under 3f+1 targets.

A group whose targets have all gone leaves no series to alert on. Remembering groups for an hour would page after each planned removal of one, so that case is left to the gateways' `QuorateGatewayMissesReplica` and `QuorateOperationsFail`.

## Test and cost

The case "service discovery drops one replica of seven" in `deploy/alerts.test.yml` failed before the fix. No program changed.
