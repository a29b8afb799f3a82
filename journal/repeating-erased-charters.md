# Repeating an erased charter

This describes 0.4.1. The rules for repeating still hold, but a restore now [closes the namespace](closing-a-namespace.md), and `reopen` has replaced `rotate --disks-restored`.

## The problem

A restore can erase a [charter](eras.md). The owner's rotation record still has it, and `rotate --disks-restored` mends the loss. Independent testers, all models, found five bugs there.
The first two, [an undone revocation](bugs/second-copy-undoes-a-revocation.md) and [a thief's key](bugs/restore-leaves-the-thiefs-key.md), got narrow fixes. Then came
[stuck keys](bugs/erased-charter-voids-saved-writes.md), [a forgotten revocation](bugs/left-out-passes-for-revoked.md) and [a thief's key again](bugs/shared-key-outlives-a-restore.md).
Each time, the command had inferred from two charters what had happened between them.

## The design

| Rule | What it replaced |
|---|---|
| A rotator keeps the cluster's charter apart from those that it has only seen: the record, the register's plan, and any that a server shows | It delivered the record, as if nothing could have been written since |
| If those say more, one new charter adds it all, and voids only from its own era (`Seen::repeat`) | Three repairs: of revocations and rotations, of retired keys, and of outranked shares |
| The first command after a recovery begins an era, even with nothing to add | A `share` stayed in the old era, where an erased charter outranked it and voided the new member |
| `--disks-restored` always makes a new data key, if any charter or `--keep` names the members | A search for revoked holders of the key |

The record is still delivered in one case: a group does not serve yet, and no later recovery exists. Nobody can have written then.

## What lost

| Option | Why |
|---|---|
| Change only the owner's commands | Clients, other groups and liars deliver erased charters too. So [clients changed as well](bugs/erased-charter-voids-saved-writes.md) |
| A charter voids nothing in a later recovery's era | Every restore or salvage would let all earlier thieves plant writes through a liar, even in intact groups |
| `--disks-restored` moves every revocation up to its new era | It frees every stuck key, but opens the same door while it runs |
| A recovery names the charter that the operator found, and later-shown ones void nothing in its era | This is exact, and the one to try next. It changes a signed and stored format, needs every past recovery kept, and frees no key that is stuck today |
| Every repeat begins a rotation | A `share` would leave one unfinished, during which those left out can read. So a repeat takes over the erased keyring. It begins again only a rotation that was under way, or to make room |

## The model

`rotation/erased/model.rs` runs 5,000 histories of 24 steps. Two copies revoke, share, begin and finish rotations, and the cluster goes back to any charter that it ever had.
No charter may void a signature below its era, and a copy must repeat every revocation and data key that it has ever recorded. The members must be the unrevoked holders of the latest key, and a second repeat must add nothing.

It failed my first version, which passed the tests on real processes. I took "may sign in the key's era" for "holds the key". A repeat voids those whom it leaves out only from a later era, so the next command would have made them members.
The model covers charters only. It has no servers, no register and no concurrent commands.

## The cost

Each `--disks-restored` of a rotated namespace encrypts every key again, and twice if a rotation was under way. Any other command takes up to a second more after a recovery.
A thief whose revocation was erased is shut out up to a second later, unless the owner began before the operator.

## What was run

The tester's four scripts each passed three times after the fix, as did their controls. The one with a wiped server failed on 0.4.0, for 50 of 50 writes. The directed schedules passed, and so did seeds 0..1200 with `--eras` but for 899. That one has no restore, and had stalled before this change.
