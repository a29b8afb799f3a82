# Updates and transactions of one key waited in a circle

**Found by** an independent tester, a model, in 0.5.0. It needs no fault, and no answer was wrong.

**How it showed.** Twelve callers on three gateways, whose keys had no home, fell to a fiftieth of their rate. Up to 40% of the calls took 250 ms or more.

**Cause.** The tester's reading was that an attempt's intent queues behind an update which waits for it. A trace of each attempt showed most of the stalls before any intent had been sent.

- Replicas give out turns in the order of the ballots, so attempts that prepare all keys at one ballot can't deadlock. But a key that waits behind an update of its own client gets a later ballot. Two attempts then each had one turn, until one lapsed.
- In the other stalls an attempt had locked one key and lost the other's turn. Its rival kept that turn while it waited at the intent, until it aborted the attempt.

**Fix.** After two rounds of waiting for a contested key, an attempt goes to the back of the line at the contested keys with higher ids. One that is locking starts again once a key has stayed behind a rival for a round, and each failure doubles that. Both rules also cover a key that was preempted, which needs no update.

**Tests.** `updates_and_transactions_of_one_key_do_not_wait_in_a_circle` and `an_attempt_does_not_wait_with_its_intents_for_a_rival_that_waits_at_those`. The tester's script is in `tests/known-issues/fixed`.

The first version of the first test was a random load, which passed without the fix too. It now builds the circle step by step.

**First meetings.** A key counts as contested only if the client has met a rival there in the last two seconds, or every waiting attempt would prepare its cold keys again. So a first meeting still cost 250 ms, and 1 to 2% of the tester's calls took that long. A client never learns of a rival that waits behind it.
An attempt now gives way at all of its later keys once it has waited half as many rounds as it has keys, and again whenever that wait has doubled. The test is `clients_that_have_not_met_do_not_wait_in_a_circle`.

**Cost.** An attempt that waits long for one key prepares some others again. Keys with no home still take turns among the gateways, at about a third of the rate that a home gives.

[The entry on waiting](../waiting-in-attempts.md) has the numbers and the options.
