# A liar can force a merge and then stonewall it

**Found by** the author of merges, a model, who [listed it as a hole](../merge-to-the-end.md#three-holes-that-stay). It is fixed for a disk that is known to be lost. The rest stays a limit, which [the threat model](../../docs/threat-model.md#limits) states. It costs time, and no answer.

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

## Leaping past what was forgotten

Those four all try to make a higher incarnation harmless. The replica can instead make sure that there is none.

Call a number *recorded* once a merge has fenced its group with it. Any later merge hears of that number, and takes a higher one. A replica now raises its number in two ways: by one, or by a *leap* of 1,000 from a recorded number.
So whatever it has forgotten is at most one leap above the highest recorded number, plus one for each restart that no honest member heard of. A lost disk therefore leaps twice after its first merge.
The first leap is provisional, and lasts only until it is recorded. The replica then votes two leaps above all that was recorded, which passes every forgotten number unless it restarted 1,000 times unheard.

One leap was the first idea, and is too few: the forgotten number may itself be a leap from nearly the same place. Leaping at the start would be too soon, since a liar's number is not recorded, and a server that keeps crashing would use up its numbers.
No rule of safety changes. Numbers only have to rise, and a higher one still forces a merge.

The test is `a_rebuilt_member_outranks_every_incarnation_that_it_has_forgotten`, which failed before. The mutant is `lost-disk-leaps-once`.

## What stays

A replica that reboots onto an old disk can't tell, so it takes the next number that its peers accept. A liar can still force a merge if it alone saw two or more reboots that the old disk lacks.
Leaping at every reboot would close that, but each reboot would then fence three times, and members that reboot together would void each other's merges. `known_issue_a_liar_forces_a_merge_and_then_ignores_it` shows this case.

## Cost

A rebuild has one more round of fences and facts, which takes at least 50 ms. Its incarnation's number rises by about 2,000, out of four billion.
