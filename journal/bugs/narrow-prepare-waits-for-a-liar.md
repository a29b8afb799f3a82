# A prepare from a narrow lookup waited for a liar until its deadline

**Found by** the simulator, in seed 1032 with `--eras`, once [votes were left behind later](../pacing.md) and so changed its schedule. No answer was wrong.

A call that leaves its column between rivals sends no prepare of its own, since the members are about to say that they have queued it. That rule took every member to have had the lookup.
A narrow lookup goes to only 2f+1. One of those was a liar, whose column agreed with the others' and who then said nothing. A call retries only once 2f+1 have answered, so the fourth member was never asked, and the call failed after 45 s.

A key that leaves its column now takes with it which members were asked and did not refuse. The others are sent the prepare at once. That costs f more requests for each such key.

The test is `a_prepare_that_waits_among_rivals_reaches_the_member_that_its_lookup_left_out`, which failed before with the same error.
