# A liar that claimed a horizon made `cluster restore` refuse

**Found by** an independent tester, a model, with a mock server. [The first fix](restore-blames-honest-copies.md) only made the command name the right server.

## Cause

The command asked for consent whenever any member's horizon passed any watermark. It could not check the claim, and an honest member with a much later copy makes the same one.

## Fix

The claim does not need checking, if the other members are in a state in which it is harmless when true.

The danger is a delete that was saved before the oldest copy. The later member has dropped it, and the restore lowers that member's horizon, so it agrees with the old value. So do the liars, and a member that had missed the delete. That can be a quorum.
But a member that has merged has missed nothing. Unless it has dropped the key itself, under a horizon that the floor keeps, it holds the delete or a later write. If 2f+1 members have merged and are not ahead, every quorum has an honest one of them, and the old value is never current.
A delete from after the oldest copy may be undone, as in any restore. The operator would get the same by emptying the later member's disk, which needs no consent.

A survey now says whether a member has merged the namespace. The command goes on if 2f+1 that are not ahead have, and waits for that up to its timeout. Liars alone can't prevent it, since the honest members are 2f+1.

| Option | Why not |
|---|---|
| Demand a certificate | An honest member may have none, and a liar may have a real one from the erased time |
| Go on once the floor has passed the ceilings of f+1 members | One undecided write holds a watermark down, and no writer is served before the command |
| Ignore every claim of f members | It is wrong while another member has yet to merge |

## What is left

A liar that stays silent, or shows a watermark below a horizon that f+1 members have, is still named, and the command then needs `--accept-deleted-keys`. An honest member with a very old copy does the same, and the operator must know to empty its disk.

## Tests and cost

`one_members_horizon_casts_no_doubt_on_copies_that_have_merged` shows the fix, and `one_members_horizon_makes_no_copy_outdated` that the doubt stays beside an unmerged member. The mutant is `restore-ignores-a-later-copy`. A survey's report is one byte longer.

The tester's script, changed to demand that the command succeeds, passed three times, as did its control. It was not run again without the fix. The simulator's operator has no such check, so no sweep covers it.
