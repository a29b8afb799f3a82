# A liar can force a merge and then stonewall it

**Found by** the author of merges, a model, who [listed it as a hole](../merge-to-the-end.md#three-holes-that-stay). It stays a limit, which [the threat model](../../docs/threat-model.md#limits) states. It costs time, and no answer.

## A replica that must merge can't while f others are silent

A write may be on the replica's lost disk, on f liars and on f honest peers. Those f peers may be the slow ones, while the liars answer with empty feeds. The replica then has 2f answers, and none has the write. That looks the same as 2f honest
answers beside f silent liars, so it must wait in both cases. With the replica itself, f+1 members are then out, and the group is promised only to stall.

## A liar can force the merge

A replica that loses its disk during a merge forgets that merge's incarnation, which a liar may have kept. Shown later, it voids the replica's votes. So the replica takes a higher one, and merges.

| Tried on paper | Why not |
|---|---|
| Take the higher number, and go on voting if the marker proves the disk | The same message comes when a copy of the server has run and voted meanwhile. Only the merge brings those writes |
| Do that only for a provisional incarnation, which never votes | The copy may have gone on to the next number, and the liar shows only the first. Both would then vote under one number |
| Number incarnations by the clock | A clock that was once ahead brings it back, and no answer may rest on clocks |
| Have clients ignore an incarnation that too few members know | A fence has reached only f+1 honest members, and a quorum may hold just one of them |

Each forgotten incarnation works once, and takes a second loss of a disk on one server. `vouch` ends the wait if the forgotten one was provisional, and `declare` in any case.

## Cost

Nothing changed.
