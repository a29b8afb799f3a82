# A longer route throttled a running client

**How it showed.** When the round trip to the servers grew by over 100 ms, a client throttled itself for a second for each further millisecond. Wide `MGET`s failed.

**The cause.** It took the added delay for a queue.

**The fix.** It [asks the members, and then times the route](../queue-or-route.md).

**The test** is `a_route_that_grows_much_longer_throttles_its_client_for_two_seconds_at_most`.
