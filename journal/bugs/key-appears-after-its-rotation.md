# A key appeared after its rotation had ended

Two independent testers, both models, found it. It is fixed, unless the rotation is made beside release 0.2.0.

## How it showed

A thief's put of a new key reached one server. `rotate` proposed to carry it, reached only that server, and was killed. The server went down, and the rotation was run again and ended. When the server
came back, it offered the proposal, a gateway adopted it, and every client read the thief's value. In the same way, an unknown put took effect after its own client had found the key absent.

## Cause

A proposal to carry a key is of the new generation, so completing the rotation does not void it. The rotation listed records and not proposals, and nothing that finds a key absent ends its first instance.

## The first fix

- A carried version's tag is never 0, so that a carry can be told from the creation of a key. Nothing that reads the tag minds, since no put has counter 0.
- Once the rotation is complete, a proposer that finds the key absent leaves out the promises that show a carry, and waits for 2f+1 others. Paxos may go by any quorum, so this is safe beside any release.
- An adopter then ends the instance with a delete. If it can't read the key's name from the proposal, it leaves it for the next rotation to drop.
- During a rotation a listing includes the keys with an open carry. So the owner settles one that was chosen and never stored.
- A client remembers a put in doubt that has become void, until the next rotation. If its next update or comparison finds the key absent, it stores a delete.

Only a rotation's listings and prepares on absent keys do more work. We did not time it.

## What that left

If f+1 members show the proposal, it may have been chosen, and it is finished. That needs a proposal which the owner's listing missed, and then a liar that holds it too, a merge that copies it, or a client that got
it accepted after the listing and died. A thief that names another key inside its record can also turn the adopter's delete into an unreadable record. Adopters of 0.2.0 finish any proposal.

While one honest member shows it and f others are silent, nobody can tell which case it is. Updates of that key then wait until one of those answers or is replaced, and so does the gateway's `SET`. The library's put works. An independent tester, a model,
showed this stall on real processes. It was new, and we kept it, since the other choice was the thief's value.

| Tried on paper | Why not |
|---|---|
| Drop carries when the rotation completes | One may be chosen, and its slow proposer's store would outrank a saved creation |
| Do not count a proposal that a merge only copied | A replica that merges may have lost its own vote for it, so the copy must stand in for that vote. The tester showed this route with one reboot |
| Give later creations a version above every carry | The instance then has two successors, and both can be read |
| Finish the carry, and build on it as if it were absent | A slow proposer's store can be read meanwhile, and the value then vanishes |
| A replica takes the checkpoint only with no carry open, and refuses carries from then on | With one silent member, a carry that another holds can be neither finished nor dropped, and the rotation never ends |

## The sweep

The complete decree now names a *sweep*, and a replica that has it accepts no carry but that sweep's. The owner lists the keys of 2f+1 such replicas, and saves each. A carry that was chosen is on an honest one of them, as a
proposal or under a later record, and no other can be chosen any more. A last decree then says that the sweep has ended, and a proposer that finds a key absent ignores every carry. That ends both the thief's key and the stall.

Each of these simpler forms failed on paper.

| Form | Why not |
|---|---|
| Sweep only the open proposals | A chosen carry that one member has stored is no longer open there, and the key is still unsaved. So the sweep goes through every key, and stores an unsaved record without a get, which might miss it |
| Let any client of the owner carry | A second copy's sweep, or the owner's own adopter, could get a carry chosen after the listing. The sweep has a random number, which its ballots bear. A rerun signs another, and adopters finish no carry |
| Replicas drop their carries at the end | A lagging acceptor of a chosen one would hide it from a rival's pursuit, which could then report a second successor. Adopters end them with a delete, as before |
| Count any 2f+1 lists | A server of 0.2.0 lists no carry, and goes on accepting them. A member's list counts only in a session that has answered a request of version 4 |
| Let the repair after a restore carry as usual | Replicas would refuse it. Its records have a tag of their own, and nobody ignores those |
| Let a caught write carry itself after the end, as an ordinary creation | Its tag would tell an update beneath it that it was lost, and that one would run twice. It begins again after the sweep, and is unknown during it |

The first form of the sweep could wait for ever, which two of 7,000 new rotating seeds showed (94202665 and 94202730). Carries that no adopter may finish had filled the namespace's room for proposals, so replicas refused
the sweep's prepares of other keys. A sweep now has room of its own. `a_sweep_finishes_a_carry_while_others_fill_the_room` failed before that.

Working this through showed one more fault. The delete with which a client ends its void put had that put's counter as its tag, so another client's lower put took itself for covered, and reported success on an absent key.
The delete now has the tag 0. `the_delete_of_a_void_put_does_not_stand_in_for_another_clients_put` fails with the old tag.

## What is left

A client of 0.2.0 can't finish a carry under a sweep, so its updates of such a key would wait. A rotation therefore has no sweep while that release is in use, and only the first fix holds until the next rotation.
A liar that poses as that release has the same effect while another server of its group is silent.
A client of 0.2.0 that returns after a swept rotation, with a put that the rotation caught, may fail to update that key until it is restarted. That release's `rotate --disks-restored` can't repair a swept rotation.

## Why a million seeds missed it

The simulator knew. Its check of settled writes excused every comparison that found a key absent after a rotation, with a comment that named this very case. And it counted a thief's early puts as free to take effect at any time.

The excuse is gone. `Settled` also fails if anybody but an operation that was running proposes a carry after the end, unless f+1 servers have shown one. With the old rule, two of 683
[new rotating seeds](second-rotation-rolls-back-updates.md#why-a-million-seeds-missed-it) failed.

## Tests

The schedules `carry-offered-after-the-end` and `void-put-outlives-a-rotation`, and `a_rotation_lists_a_key_whose_carry_was_accepted_and_never_stored`. The mutants are
`late-carry-finished`, `void-put-forgotten` and `carries-unlisted`.

For the sweep, the schedules are `carry-spreads-after-the-sweep`, `carry-beside-a-silent-server`, `carry-chosen-before-the-sweep` and `carry-proposed-after-the-sweep`. The tests are in
crates/quorate-member/tests/hostile/rotations/sweeps.rs, and `a_rotation_that_stops_in_its_sweep_is_resumed` runs on real processes. The mutants' names begin with `sweep-`.
Seven in ten rotating seeds sweep, and `Settled` allows no carry at all after that. The testers' two scripts failed before it, and passed three times each with it.

## Cost

A key with a leftover record takes one more round, which was not timed. The sweep reads every key once more, and starts anew if it is interrupted.

We timed 200,000 keys of 300 B on four replicas and 32 AMD EPYC cores, in three alternating runs. The later build also has the other fixes of those twenty minutes, and its sweep still had [the narrower window](rotation-outlasts-the-check.md).

| Seconds | Before | After |
|---|---|---|
| `namespace rotate` | 13.4, 10.0, 10.3 | 13.2, 11.4, 13.8 |
| `import`, after the rotation | 4.2, 3.5, 3.8 | 3.6, 3.5, 3.7 |
| `list`, after the rotation | 0.85, 0.90, 0.87 | 0.82, 0.86, 0.74 |

The part that needed a program of 0.2.0 ended in 0.4.0, which speaks [one wire version](../one-wire-version.md).
