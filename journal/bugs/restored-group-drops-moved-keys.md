# A group that is restored from before a change of groups loses keys in silence

## Found

Two independent testers, both models, restored whole groups from copies that were made before a group was added or removed. Half of the keys read as absent, though the copies
had them, and `status` said healthy. A restored group with an old map also served keys that it had given away, and puts that it saved then vanished.

## Cause

A replica that jumped to a settled map saw that it had never merged its new slots, but counted only as unproven. So the members merged from each other and voted on nothing. And a replica heard
of maps only from its own group and its callers.

## Fix

No change ends before each new owner has merged, so such a disk is an old copy. It now counts as lost, and more than f of them wait for `salvage`. A formatted disk with no map counts as lost too if its first map
is late enough to have ended a change, since installing the current map would otherwise hide a copy that was made before the server's first start.

Each replica now keeps a session to one member of the next group, and offers it its map. [The manual](../../docs/recovery.md#restoring-a-whole-group) has a procedure, with a way to rescue the keys that moved.

| Rejected | Why |
|---|---|
| Lost whenever `merged` does not cover its slots | Every new cluster would need `salvage` |
| Waiting for another group before voting | A group with the first map does not know that there is another. It can't tell its restore from a reboot of a cluster with one group |

## Leftovers

That fix still let restored old owners drop what could be the only copy of the keys that moved. Keeping them had been rejected twice: nobody would fetch them, and a server that was only down during the change would never free its space. Both objections fall to one rule.

An old owner keeps the slots that it gives away, in every change, as *leftovers*. It opens sessions to their owners, and drops a slot once 2f+1 of those say that they vote on it, so that f+1 honest ones have merged. New owners that lack the keys are lost, and don't vote.
A replica that is salvaged follows every other group, and waits until 2f+1 of each have said that they have no leftovers, or have been merged from.

| Rejected | Why |
|---|---|
| Keep leftovers only after a jump over a switch | A copy that was made during the switch makes no jump |
| Keep them only on a disk that is unproven | A restored group can vote before it hears the map |
| Old owners announce their leftovers | A salvage that comes before they have started would lose the keys |

The keys of a group that was removed still need the manual's rescue, since the current map does not name its servers.

The claim below that an old map "takes a cut as well" was false. Other groups dial twice a second, but the restored members merged from each other sooner than that, and served in between. A replica that has voted before, and finds no 2f+1 voters, now votes no sooner than a second after its start.

An ordinary change frees its space up to two seconds later, and the old owners have a session to each new one until then. A salvage now waits for a group that is down.
`a_salvaged_group_gets_its_keys_back_from_their_restored_old_owners` and `a_restored_group_serves_no_key_that_it_gave_away_while_another_group_runs` run real processes. The mutants are `leftovers-dropped-beside-lost-owners`, `salvage-ignores-leftovers` and `rebooted-group-votes-at-once`. The seeds 910000 to 911999 pass.

## What is left, and why it can't be fixed

A group that is restored with an old `map_file` serves keys that it gave away, to a client with an old map, until it hears a newer one. Other groups dial it at least twice a second, so that takes a cut as well.

Compare two histories. In the first, a cluster of one group is stopped, and all its machines reboot. In the second, the disks are copied at that stop, a group is added, and the copies are restored behind
a cut. The disks, the map files, the empty runtime directories, the client and every message are the same in both. In the first the group must return by itself, so it does in the second. The clocks differ
only as they would after a long outage. To tell the two apart, something outside the disks must change with the map. That is the procedure's third step.

| Tried again | Why not |
|---|---|
| A group that has wholly rebooted waits for the operator | Every power cut would need the operator's key |
| A map that expires | A cluster would stop whenever its offline key was not used in time, and a restore within that time would still pass |

## Cost

One more session for each replica, if there are several groups. A founding server that first started after three or more maps counted as a lost disk, [until `format` kept its map](founding-server-counts-as-lost.md).

## Tests

`a_group_from_before_it_gained_keys_waits_for_salvage` and `a_restored_group_hears_from_the_next_that_it_gave_keys_away` run on real processes, and failed before the fix.
`the_manuals_procedure_brings_back_every_key_of_copies_from_before_a_change` follows the manual.
