# A wrong clock failed transactions that met no deadline

An independent tester of transactions, a model, found it. With a gateway's clock 10 s ahead, 2,847 of 2,849 transactions on keys with no deadline failed for the clock,
because they had been merged with one that read a deadline.

An attempt retried its members alone only after a bad record. It now does so after a clock error too, and none of them fails. The test is `a_wrong_clock_fails_only_the_members_that_meet_a_deadline`.

The cost is that members that go alone take turns on their hot key, so the same load ended under 200 such transactions. That lasts as long as the clock is wrong. An attempt that fails for a full namespace
or a group without a quorum still fails all of its members.
