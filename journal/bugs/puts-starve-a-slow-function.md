# Another client's puts starved a transaction with a slow function

**Found by** the author of the [new transactions](../commits.md), a model, before any release had it.

**How it showed.** A function that took 400 ms timed out after 10 s, while another client kept putting the key that it read. Release 0.3.0 allowed about a second.

**Cause.** A function that runs again holds its keys' turns, where it once held locks. Each try gave it twice as long, but replicas still ended the turn after 250 ms. The waiting put then changed the key.

**Fix.** Once a function has been too slow, its attempts ask for turns as long as their patience, which reaches 2 s. Prepares could already name a length, for large values on slow links. Such an attempt uses no kept promise, since that holds nobody off.

Saving intents that change nothing before the run was the first idea. It needs a second kind of attempt, and two more rounds.

**Test.** `another_clients_puts_do_not_starve_a_function_that_outlasts_a_turn` was expected to fail.

**Cost.** Those attempts prepare each key in a message of its own. If their client crashes, others wait up to 2 s for the keys, as they would for its locks.
