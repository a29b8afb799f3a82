# `TTL` of a key with no deadline failed under a wrong clock

It was a lead, and an independent tester of stock clients, a model, showed it.

With a gateway's clock 5 s behind, `TTL` of a lasting or an absent key got `NOTAPPLIED`. The manual promises that a wrong clock fails only the calls that meet a deadline. `TTL` read the clocks before the key, and failed with them.

If that reading fails, it now reads the key all the same. A key with no deadline is answered, and for any other the get fails as the clocks did. To read the key first was rejected, since a key with a deadline would then take three rounds.

Inside `MULTI`, `TTL` still needs the clocks, because a transaction reads them before it knows its keys' contents. The manual says so.

`only_the_ttl_of_a_key_with_a_deadline_needs_the_clocks` fails without the fix. A tester of it, a model, showed that pipelined `TTL`s of one key then took turns, and timed out. They now share one get, and
`the_ttls_of_one_key_go_without_the_clocks_together` failed before that.

## Cost

Nothing changes while the clocks agree.
