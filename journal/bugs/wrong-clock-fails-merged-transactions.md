# A wrong clock failed transactions that met no deadline

An independent tester of transactions, a model, found it. With a gateway's clock 10 s ahead, 2,847 of 2,849 transactions on keys with no deadline failed for the clock,
because they had been merged with one that read a deadline.

An attempt retried its members alone only after a bad record. It now does so after a clock error too, and none of them fails. The test is `a_wrong_clock_fails_only_the_members_that_meet_a_deadline`.

The cost is that members that go alone take turns on their hot key, so the same load ended under 200 such transactions. That lasts as long as the clock is wrong. An attempt that fails for a full namespace
or a group without a quorum still fails all of its members.

## Again on the core of ballots

The tester's script showed it again [after the switch](../checks-after-the-switch.md): 1,902 of 2,055 such transactions failed, and none of 2,069 on the old core.
The new attempt gets a key that is only read, where the old one locked it, and a clock error of that get failed every member. The test missed it, since its member writes the key with the deadline.

That error now fails only the members that claim the key. `a_wrong_clock_fails_only_the_members_that_read_a_deadline` fails without the fix.
