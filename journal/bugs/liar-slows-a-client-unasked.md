# One lying server made a gateway a hundred times slower

An independent tester, a model, found two ways in 0.4.0 with a mock server.

## How it showed

- The liar repeated a genuine charter that a later one had superseded. A gateway's median rose from 1 ms to 290 ms.
- The liar offered decided keys with values of 1 MB. An idle gateway fetched 250 to 470 MB a second.

## The cause

A client verified a charter or a recovery before it asked whether that was news. Only a forgery was charged to its sender, and these were genuine.

An offer starts a get, and offers are limited by their number. That get fetched a value which nobody wanted.

## The fix

A client compares editions first, as replicas already did. So each check either teaches it something that the owner signed, or finds a forgery, after which the session's news goes unread for a second.
A get that no caller waits for asks for no value, in its lookup or after it.

Charging offers by their bytes was turned down, since the bytes need not move at all.

## Where else we looked

Old maps and known credentials cost no check. Standings and requests for the clock have a rate. A shown ceiling is checked at most once for each ballot. Votes go once to each member that asks.
A liar can still make a key look undecided while an honest member is slow, and a client then writes it again. Each member's offers have 32 such calls at a time.

## Tests and cost

`a_superseded_charter_costs_no_check` and `an_offer_of_a_decided_key_fetches_no_value` failed before. Each has a mutant in `mutants/replies.toml`.
A forged certificate that is too old to matter is no longer reported as a lie.

The testers' scripts, which run real processes, each failed on 0.4.0. With the fix each passed three times, and so did its control.
