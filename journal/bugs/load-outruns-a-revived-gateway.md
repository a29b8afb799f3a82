# A test started its load before its gateway listened

**Found by** a run of CI on a machine with over four times as much work as cores.

**How it showed.** `money_is_conserved_in_every_snapshot` waited in vain for transfers. Its load generator had exited with "connection refused".

**Cause.** After it revived a replica and a gateway, the test waited only for the replica. The gateway's log shows that it then started as usual, so the fault was the test's.

**Fix.** The test also waits until each gateway takes a connection. Its faults, load, limits and checks are the same.
