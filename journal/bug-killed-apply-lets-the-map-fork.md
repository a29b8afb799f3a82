# A command that died after signing let another directory fork the map

**Found by** the author of [the lock](careless-operator.md#two-commands-that-sign-at-once), a model, who listed it as a gap.

## How it showed

One directory signed epoch 2, and its command ended before any server had the map. A copy of the directory then got every lock, and signed another epoch 2. The first directory's next command, or a liar that had
got the first map, could give it to any server that was behind. That server then refused every later map.

## Cause

The lock lives in a session, and the signed map outlives it. A second gap lay beside it: the second and third maps of a change were signed with the locks of whichever servers answered, even if none did.

## Fix

Before it signs, a command has the servers *reserve* the epoch for its draft. A server keeps the first draft that it is given, on its disk, until it gets a newer map. The draft is signed under another domain than a map, so a
liar can neither invent one nor pass it off as a map. A command's first map needs 2f+1 reservations in every group, and its later maps 2f+1 in one group. Any two such sets share an honest server.

A command that can't reserve its own draft reserves and signs the one that it is shown, [unless that concerns a switch](bug-stale-draft-is-signed.md). So a dead directory blocks nothing, and its map is the same whoever signs it. Each reservation is first asked for as a trial,
since a second draft on the remaining servers could leave neither with a quorum. If that still happens, `--assume-newest` signs one of the drafts that the servers show.

| Rejected | Why |
|---|---|
| Have the first directory look for a rival before it hands its map out | It does nothing about a liar that got the map first |
| Reserve only a digest | A second directory could not finish the map, so a dead laptop would need an override |
| Paxos with ballots | The lock already keeps live commands apart, and a split needs two interrupted commands |
| Keep the reservation as a fact, which merges carry | Peers of 0.2.0 could not be shown it. Merges carry it [in a message of its own](bug-rebuilt-servers-forget-a-reservation.md) |

## What no fix can cover

- An offline machine can ask nobody. Its online partner has no key, and a reservation that any credential could make would let a tenant block every change. `cluster sign` needs `--only-signer`.
- Two commands with `--assume-newest` that reach no honest server in common learn nothing of each other. The flag exists to sign without a quorum.
- Servers and commands of 0.2.0 have only the lock. Such a server counts as agreeing, or a mixed cluster could not be changed.

In the first two, the operator has affirmed something false.

## Cost

Two more rounds and one more commit for each map. Nothing on the data path changed.

## Tests

`forks` in `crates/quorate/tests/commands`, on real processes. The mutant is `epoch-reserved-twice`.

A command with `--assume-newest` at first signed even if a server showed it a newer map during the reservation. `assuming_the_newest_map_signs_no_rival_of_one_that_turns_up_during_the_reservation` fails without that check.
A server shows a map only once it has saved it, so one that is still being saved does not stop that command. The test's first form raced the disks in this way, and failed in one of nine runs. Heeding a bare refusal would let one liar block the override.
