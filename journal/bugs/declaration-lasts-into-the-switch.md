# A declaration lasts into the switch

## Found

An independent tester, a model, declared a server that was down while a newcomer copied. The server came back, and `status` showed nothing. Later another server lied. At the switch
the newcomer merged from the liar and one other, and a get gave 100 after 250 was saved.

## Cause

The replica kept the declared servers from the copying map to the switching one, on purpose, to save the operator a command. But a declaration is true only of its moment,
and any time may pass between the two maps.

## Fix

The special case is gone, and every new map begins a new wait. Forgetting a declared server once it answers was rejected: the newcomer may be the one server that can't hear it.
`vouch` and `salvage` already ended with their wait.

## Cost

A change that is short of a quorum needs `declare` twice, and `apply` says so each time.

## Tests

`a_change_that_is_short_of_a_quorum_names_its_override` relied on the old behaviour. It now requires the newcomer to wait at the switch, and failed before the fix.

## Why the simulator missed it

Its operator declares only liars and dead servers, which stay so for the whole run, so a declaration never became false. The check `Merged` now counts the feeds that an adopter read to the
end in its epoch, and the servers that were declared to it in that epoch. In some seeds the operator overrides waits only while copying, since otherwise it declares again before the merge
can end. The mutant `declaration-outlives-its-wait` fails within the first 1,000 seeds.
