# A command that died after signing let another directory fork the map

**Found by** the author of [the lock](../careless-operator.md#two-commands-that-sign-at-once), a model, who listed it as a gap.

## How it showed

One directory signed epoch 2, and its command ended before any server had the map. A copy of the directory then got every lock, and signed another epoch 2. The first directory's next command, or a liar that had
got the first map, could give it to any server that was behind. That server then refused every later map.

## Cause

The lock lives in a session, and the signed map outlives it. A second gap lay beside it: the second and third maps of a change were signed with the locks of whichever servers answered, even if none did.

## Fix

Before it signs, a command has the servers *reserve* the epoch for its draft. A server keeps the first draft that it is given, on its disk, until it gets a newer map. The draft is signed under another domain than a map, so a
liar can neither invent one nor pass it off as a map. A command's first map needs 2f+1 reservations in every group, and its later maps 2f+1 in one group. Any two such sets share an honest server.

A command that can't reserve its own draft reserves and signs the one that it is shown, [unless that concerns a switch](stale-draft-is-signed.md). So a dead directory blocks nothing, and its map is the same whoever signs it. Each reservation is first asked for as a trial,
since a second draft on the remaining servers could leave neither with a quorum. If that still happens, `--assume-newest` signs one of the drafts that the servers show.

| Rejected | Why |
|---|---|
| Have the first directory look for a rival before it hands its map out | It does nothing about a liar that got the map first |
| Reserve only a digest | A second directory could not finish the map, so a dead laptop would need an override |
| Paxos with ballots | The lock already keeps live commands apart, and a split needs two interrupted commands |
| Keep the reservation as a fact, which merges carry | Peers of 0.2.0 could not be shown it. Merges carry it [in a message of its own](rebuilt-servers-forget-a-reservation.md) |

## Signing with no network

An offline machine can ask nobody, so `cluster sign` at first took the operator's word, `--only-signer`, and two such machines could fork the map. The argument was that the online partner has no key, and that a reservation which any credential could make would let a tenant block every change.
That was wrong. The draft's signature is the authority, whoever carries it.

`sign` now writes a *pending* map, with its signature as a draft. The file also has the previous map, and reads as that to every server and client, so even copying it to a server by hand forks nothing. The online `apply` has the epoch reserved, and only then hands the map out.
The signing machine learns that its map counts from the next draft, which descends from it.

| Rejected | Why |
|---|---|
| A map carries 2f+1 signed reservations, which every reader checks | It changes the format of maps in files, stores, certificates and backups. A reader that skips epochs lacks the keys of the signers, and old maps and `--assume-newest` need a way round the check. It would guard only against a hostile online machine beside a second signer, and that machine can already lose writes by ending a switch early |
| The signing machine checks signed reservations | A change would take six trips in place of three |

## What no fix can cover

Two commands with `--assume-newest` that reach no honest server in common learn nothing of each other. The flag exists to sign without a quorum.

## Cost

Two more rounds and one more commit for each map. Nothing on the data path changed.

## Tests

`forks` in `crates/quorate/tests/commands`, on real processes. The mutant is `epoch-reserved-twice`.

A command with `--assume-newest` at first signed even if a server showed it a newer map during the reservation. `assuming_the_newest_map_signs_no_rival_of_one_that_is_still_being_saved` fails without that check.
A server at first showed a map only once it had saved it, so one that was still being saved did not stop that command. The test failed in one of nine runs, and was wrongly changed to wait for the disk. Heeding a bare refusal would let one liar block the override.
But a map proves itself, so the server now sends it with the refusal. In the test, its disk never finishes.

`of_two_maps_that_were_signed_offline_only_the_reserved_one_counts` has two signing machines. The mutants are `pending-map-counts-unreserved`, `forged-draft-is-reserved` and `unsaved-map-is-not-shown`.
