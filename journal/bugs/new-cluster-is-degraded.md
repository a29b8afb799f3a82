# `quorate dev` called a new cluster ready while it was still degraded

**Found by** `a_cluster_outlives_its_processes`, which failed now and then. A loop that started a cluster of two groups and ran `status` at once found a replica `behind` in 6 of 1,000 starts, on four busy cores.

**Cause.** `quorate dev` waited until each replica voted. A founder votes before it has listed the facts of 2f voting peers, and until then it takes no write and calls itself behind.

**Fix.** On a new cluster, it also waits until no honest replica is behind, and 2f peers reach each. A resumed replica may stay behind until a writer connects, so that is not waited for.

**Test.** The same test, unchanged. [Tests that failed at random](../random-failures.md) has the counts.
