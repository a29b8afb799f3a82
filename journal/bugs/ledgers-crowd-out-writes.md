# Ledgers left no room for clients' writes

**Found by** the simulator, in seed 5008184 of 0.4.0. An idle group of ten refused one put as overloaded for 45 s.

A replica bounds the bytes that wait for its disk, and counted its own ledgers and certificates among them. With a slow disk and a short grace, every commit held a new horizon, and that alone passed the seed's bound of 2 kB.
At the usual bound it would take tens of thousands of busy namespaces. Refusing a client makes no ledger smaller, so nothing ended it.

Ledgers no longer count against that bound. They still count as space on the disk, and one commit has at most one for each namespace and set.
Admitting one write whenever no other waits was the other option, but peers' fences were refused too.

The test is `a_ledger_on_its_way_to_the_disk_takes_no_room_from_a_write`, which failed before. A first test in the simulator failed with and without the fix, since its commits took longer than the minimum ballot's lag.

The cost is memory: the bytes that wait can pass their bound by the size of those ledgers.
