# A key appeared after its rotation had ended

Two independent testers, both models, found it. It is fixed in part.

## How it showed

A thief's put of a new key reached one server. `rotate` proposed to carry it, reached only that server, and was killed. The server went down, and the rotation was run again and ended. When the server
came back, it offered the proposal, a gateway adopted it, and every client read the thief's value. In the same way, an unknown put took effect after its own client had found the key absent.

## Cause

A proposal to carry a key is of the new generation, so completing the rotation does not void it. The rotation listed records and not proposals, and nothing that finds a key absent ends its first instance.

## Fix

- A carried version's tag is never 0, so that a carry can be told from the creation of a key. Nothing that reads the tag minds, since no put has counter 0.
- Once the rotation is complete, a proposer that finds the key absent leaves out the promises that show a carry, and waits for 2f+1 others. Paxos may go by any quorum, so this is safe beside any release.
- An adopter then ends the instance with a delete. If it can't read the key's name from the proposal, it leaves it for the next rotation to drop.
- During a rotation a listing includes the keys with an open carry. So the owner settles one that was chosen and never stored.
- A client remembers a put in doubt that has become void, until the next rotation. If its next update or comparison finds the key absent, it stores a delete.

Only a rotation's listings and prepares on absent keys do more work. We did not time it.

## What is left

If f+1 members show the proposal, it may have been chosen, and it is finished. That needs a proposal which the owner's listing missed, and then a liar that holds it too, a merge that copies it, or a client that got
it accepted after the listing and died. A thief that names another key inside its record can also turn the adopter's delete into an unreadable record. Adopters of 0.2.0 finish any proposal.

While one honest member shows it and f others are silent, nobody can tell which case it is. Updates of that key then wait until one of those answers or is replaced, and so does the gateway's `SET`. The library's put works. An independent tester, a model,
showed this stall on real processes. It is new, and we keep it, since the other choice is the thief's value.

| Tried on paper | Why not |
|---|---|
| Drop carries when the rotation completes | One may be chosen, and its slow proposer's store would outrank a saved creation |
| Do not count a proposal that a merge only copied | A replica that merges may have lost its own vote for it, so the copy must stand in for that vote. The tester showed this route with one reboot |
| Give later creations a version above every carry | The instance then has two successors, and both can be read |
| Finish the carry, and build on it as if it were absent | A slow proposer's store can be read meanwhile, and the value then vanishes |
| A replica takes the checkpoint only with no carry open, and refuses carries from then on | With one silent member, a carry that another holds can be neither finished nor dropped, and the rotation never ends |
| A decree that stops carries, a sweep of open proposals by the owner alone, and a decree that lets everyone ignore the rest | We believe that it is sound, and it would close the gap. But a client of 0.2.0 would still finish a carry that others ignore, and lose a saved write. So replicas would have to refuse those too, except after a restore. It was not built |

## Why a million seeds missed it

The simulator knew. Its check of settled writes excused every comparison that found a key absent after a rotation, with a comment that named this very case. And it counted a thief's early puts as free to take effect at any time.

The excuse is gone. `Settled` also fails if anybody but an operation that was running proposes a carry after the end, unless f+1 servers have shown one. With the old rule, two of 683
[new rotating seeds](bug-second-rotation-rolls-back-updates.md#why-a-million-seeds-missed-it) failed.

## Tests

The schedules `carry-offered-after-the-end` and `void-put-outlives-a-rotation`, and `a_rotation_lists_a_key_whose_carry_was_accepted_and_never_stored`. The mutants are
`late-carry-finished`, `void-put-forgotten` and `carries-unlisted`.

## Cost

A key with a leftover record takes one more round, which was not timed. The wait that is described above is the larger cost.
