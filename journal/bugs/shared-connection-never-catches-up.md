# After one slow call, a shared connection's transactions kept failing

**Found by** a developer, a model, who added a group under 50 payments a second to one merchant. From then on 9 a second were saved, and the rest got `NOTAPPLIED`.

**The cause.** A merged call has the deadline of its oldest member, and starts if that has an eighth of the timeout left. In a standing queue the oldest always has just that much.
So where a transaction takes over 190 ms, every merged call ran out of time, which kept the queue standing. Each failure also halved the next merge.

**The fix.** Once a call has run out of time, and until one succeeds, a transaction that others wait for needs half of its timeout to start. Running out of time halves nothing.
Always requiring half lost, since it refuses calls that would succeed after a short pause. So did applying the rule to every call: a slow `MGET` could then never succeed again.

**Tests.** `a_shared_connections_transactions_recover_from_one_slow_call` failed all of its last 400 calls with the rule turned off, and fails none with it.
With four real servers 60 ms away and a pause of a second, 628 of 700 payments failed before, and 293 after. That is one run of each, side by side, on a machine so overloaded that both also failed calls before the pause.

**The cost.** After a timeout, waiting transactions with under half of their time left are refused, although some might have finished.

## Half of the timeout was not always enough

A later run of `bench/gateway-change` on busy cores saved no payment for 2.5 s. Once a transaction takes over half of the timeout, the same standing queue returns.

Now the time that a call needs rises by a quarter of the timeout whenever one runs out, from a half to seven eighths. A success lowers it to a quarter more than that call took.
`a_shared_connection_is_served_while_transactions_take_over_half_of_the_timeout` failed 400 of 400 at 800 ms before, and now requires half to succeed. The cost is that after three timeouts, only fresh calls start until one succeeds.

Some must still fail, since a payment waits for its connection's running transaction and then needs as long itself: `known_issue_a_shared_connection_fails_payments_that_take_over_half_of_the_timeout`.
