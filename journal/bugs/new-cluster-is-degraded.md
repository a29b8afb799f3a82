# `quorate dev` called a new cluster ready while it was still degraded

**Found by** `a_cluster_outlives_its_processes`, which failed now and then. A loop that started a cluster of two groups and ran `status` at once found a replica `behind` in 6 of 1,000 starts, on four busy cores.

**Cause.** For a second after its start, a replica took any lag for a backlog, since its peers might have yet to show how much there was. That went on after it had caught up, so a peer's first listing of a new namespace made it `behind` again.
`quorate dev` also waited only until each replica voted.

**A wrong guess** was that a founder votes before it has its peers' revocations. Its merge brings those. A fix of `quorate dev` alone still left a degraded start.

**Fix.** That second ends once the replica has caught up. On a new cluster, `quorate dev` waits until no honest replica is behind, and 2f peers reach each. A resumed replica may stay behind until a writer connects, so that is not waited for.

**Tests.** `a_replica_that_has_just_caught_up_is_not_behind_for_a_few_new_writes` failed before. [Tests that failed at random](../random-failures.md) has the counts.
