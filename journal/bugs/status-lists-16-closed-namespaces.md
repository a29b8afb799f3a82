# `cluster status` listed only 16 closed namespaces

**Found by** a tester, a model. With 40 namespaces it showed ten, and said that there were six more.

**The cause.** A replica's status has room for 16 causes, and all replicas choose the same ones.

**The fix.** If any status is full, the command takes the inventory that a restore takes, and adds each namespace whose signed certificates close it. A longer status or a count would have changed the wire.

**The test** is `the_operator_is_shown_every_closed_namespace`, which fails with the program of 0.5.0.

**The cost.** While a status is full, the command lists every server's facts. Stuck watermarks are still cut at 16 for each replica.
