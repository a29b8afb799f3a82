# A copy that waited for memory kept a rebooted member from voting

**Found by** an independent tester of the members, a model, in 0.5.0.

**How it showed.** A group's removal waited, since its keys did not fit in the other group's memory. A member of that other group was rebooted, and had missed only overwrites. It did not vote for 45 s, and said that it needed room.

**Cause.** After a refused write, a member fetches nothing of that namespace for five seconds. The pause was kept by namespace alone, so the copy renewed it for the member's own slots too.

**Fix.** It is kept for each namespace and each group that slots come from. So a merge at a switch that lacks room does not stop the repair of the member's own slots either.

**Test.** `sim::directed::gains::a_copy_that_waits_for_room_keeps_no_rebooted_member_from_voting`, with the mutant `copy-pauses-every-set`. The fix costs nothing.

**The same mistake elsewhere.** Hints, agendas and lookups belong to each set's own passes. Overdrafts are kept by namespace, but a copy draws on none.
