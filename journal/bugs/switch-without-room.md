# A change switched although its copy had stopped fitting

**Found by** an independent tester of the members, a model, in 0.5.0.

**How it showed.** One of two groups was being removed, and its keys fitted in the other. `apply` was interrupted, clients filled the remaining group, and `apply` then signed the switch. Its merge could not end, half of all gets failed, and `abandon` was refused. A full disk and a full index both did it.

**Cause.** A member put a set in `copied` once it had caught up, and nothing took it out. The operator's command asked for nothing else, and asked only once.

## The fix

- A pass notes each key whose last lookup ended while its set had no room. While it has such a key, the member reports `lacks_room` and not `copied`. It has copied again once those keys are stored, and f+1 of the old group have listed whatever it shed meanwhile.
- `apply` judges the servers again just before it reserves a switch. That covers a trip to the signing machine, and a long wait for locks.
- `--skip-copy` waits too if more than f of a group report that. A liar can't hold up a change in this way, since f may be left behind as before.
- A new group now copies only into free space, as its reference said. It had used its reserve, which the switch's merge needs. That was the tester's lead, and the simulator showed it.

No rule of the protocol changed. An early switch was always safe, and the simulator's operator makes them at random.

## What lost, on paper

| Option | Why |
|---|---|
| Withdrawing `copied` while the member's fetches are paused | The pause ends every five seconds, and at every sweep on a disk with room for an empty record. `apply` polls, and would find such a gap |
| Withdrawing it while the lag is large | A few large values are a small lag. And under heavy load the lag of a copy that keeps up may never be small |
| Judging a signed switch strictly | Nothing can be signed before it, so a newcomer that had died could never be swapped. `--skip-copy` delivers it, unless a group lacks room |

## Tests

`sim::directed::gains` has the member's side, and `commands::space::gains` runs real servers, with the key online and offline. The mutants are `copy-is-done-for-good`, `new-group-copies-into-its-reserve` and `signed-switch-is-delivered-unchecked`.

## Cost

One more round of status requests in a change. A switch that was drafted offline with `--skip-copy` needs that flag at its delivery too.

## A rebuild beside a copy that waits

A later tester, a model, emptied the disk of a member whose copy was waiting for room. It fetched its own keys and the copy's side by side, until the copy had taken room that its own needed, so it never voted.
The first fix stopped the copy at an eighth of the index, and left the disk open to the same. [The copy now waits for the rebuild](copy-fills-a-rebuilding-disk.md).
The test is `a_member_that_loses_its_disk_while_a_copy_waits_for_room_rebuilds`.

## What is left

- A switch that was signed offline and no longer fits can't be abandoned, since [a rival map could fork the cluster](abandon-publishes-a-switch.md). It is not delivered, and the old group serves until there is room. A `known_issue_` test shows it.
- `--skip-copy` can switch before a member has met its limit, since no report gives the size of a set of slots. The keys that move then wait until the operator adds room. That has such a test too.
- What is written between the last report and the switch must fit in the reserve, or in the index's overdraft.
