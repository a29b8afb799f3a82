# An idle gateway with distant servers refused reads of lists

**Found by** an independent tester, a model, in unreleased code. With a round trip of 60 ms, 400 callers each searched a list of 100 kB. A third were refused as overloaded.

**The cause.** [An earlier fix](searches-of-a-long-list-stall-a-gateway.md) let a client get 1,024 pages at once. That is 2 MiB for each round trip, however idle the machines are.

**The fix.** It gets 16,384, which allows 270,000 a second at that distance. A small client keeps half of its operations for other calls. The tester's 1,200 searches now succeed in at most 0.63 s, where 472 failed.

**Options that lost,** neither of which was built. With no bound, a crowd's pages could take all of a client's operations. A `Window` would follow the distance, but it shrinks while idle, and a burst would spend round trips on growing it.

**The test** is `hundreds_of_calls_get_their_pages_in_one_round_trip_and_leave_room_for_others`, which counts the calls that may begin.

A test on real processes came first: 600 reads of 100 kB by a new client, with a round trip of 500 ms. On a very busy machine it passed its timeout of 20 s with either bound, so it showed nothing of this one. The likely limit there is the flow controller, which adjusts once a round trip. That was not confirmed.

**The cost.** Other operations can wait behind 32 MiB of ordinary pages, which matters on a slow link. 0.4.0 had no bound.
