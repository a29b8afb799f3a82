# Tests that failed at random

The tests of real processes and real time ran in a loop on four cores, six at a time, while builds kept the machine's load near 100.

| Test | Cause |
|---|---|
| `a_cluster_outlives_its_processes` | [`quorate dev` did not wait for long enough](bugs/new-cluster-is-degraded.md) |
