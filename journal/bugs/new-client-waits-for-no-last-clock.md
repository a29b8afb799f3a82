# A new client failed for the clocks beside a liar and one wrong clock

**Found by** a second reader, a model, who looked for the cause of a test that failed 3 of 1,080 runs under extreme load.

**Cause.** If a quorum's clocks disagree, a call waits a second for the other members. It waited only for those that it had asked, and not for one whose session was still opening. No answer was wrong.

**The fix.** It waits for every member that has not answered. Those three runs were not traced, and a member that stalls for over a second would explain them too.

**Test.** `a_new_client_waits_for_the_last_members_clock`, on virtual time, which failed without the fix.

**Cost.** With a member down, a call whose clocks disagree fails up to a second later.
