# A client that only updated stayed throttled after a slow spell

An independent tester of the library, a model, found it in 0.2.0. The round trip rose from 20 to 300 ms for 25 s. Afterwards the client saved 75 updates a second in place of 3,600, until one get freed it.

Only an answered lookup adjusts the limits on operations. A batch of updates got an empty lookup for that purpose only while more than eight writes were under way. A limit of eight or less could
therefore never rise.

A batch now also gets that lookup whenever a limit has been reached. It costs a client at such a small limit one more small frame for each member and batch.

`a_client_that_only_updates_recovers_from_a_slow_spell` shows it in virtual time.
