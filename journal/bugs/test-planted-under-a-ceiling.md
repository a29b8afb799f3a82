# A test of ended sessions sometimes planted its write under a ceiling

**How it showed.** `a_writer_whose_sessions_alone_were_ended_plants_nothing` failed once in CI, and once in 600 runs on busy cores. A pause of 100 to 600 ms before the cut made that 6 in 40, and 18 in 40 on the older 09ab3499.

**The cause** was in the test. Its running client could be offered the thief's earlier, unfinished write before the cut. It then prepared, under a new ceiling up to 2 s ahead of the clock.
Members back a revoked writer under the ceilings that they had, so the planted ballot, which was the clock's, fell in [the window that the design admits](../unsettled-ballots.md#the-cost).

We printed the members' bounds in 60 runs with the pause. In the 3 that failed, the client had made one prepare, and `revoked_under` was about 0.3 s ahead of the clock on all three members.

**The fix.** The test asks those members for their ceilings after the revocation, and the thief uses the highest if that is above the clock. It still plants at once. The tests of a whole `revoke` keep the clock's ballot, since a charter voids the ballots under the ceilings too.
The manual stated the window only for an expiry. It now does for a `revoke` that has not succeeded.

**The test** is `a_writer_whose_sessions_alone_were_ended_plants_nothing_above_the_ceilings`. It passed 300 runs on busy cores, and 210 with the pause, of which 7 had `revoked_under` ahead of the clock. It caught `running-client-misses-a-revocation` in 20 runs of 20.
