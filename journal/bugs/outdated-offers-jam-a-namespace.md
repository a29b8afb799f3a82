# Outdated offers jammed a namespace's updates

## Found

The model that built [adoption](../abandoned-proposals.md) had seen the gap on paper, and no run had shown it. Another wrote it out as the schedule `offers-outlive-a-restart`.

Three honest replicas are full of abandoned proposals, and each offers its oldest to a writer. All restart, and each then takes another proposal for its oldest. Each writer misses the restart
of its own member, puts the old offer into that member's share of the reserve at one other replica, and dies. With the fourth server down, no proposal was finished and no update succeeded.

## Cause

A share has one place for its member's oldest proposal. Each member's present oldest found that place taken at one replica that it needed. Only a restart emptied a reserve.

The schedule showed a second fault. The next writer sent about 1,600 accepts a second for as long as the jam lasted, and two replicas synced their disks for them. A proposer pauses after an accept
that lacked room, but it noticed that only if f+1 members said so. Here one member refused, and another was down.

## Fix

Two minutes after its start, a replica counts its reserves as ordinary proposals once more. A writer gives an offer up after one minute, so by then none from before that start is on its way.
The other replicas have all started after the honest member that has run longest, so its offers fit from then on. A jam can still last for those two minutes.

A proposer now pauses whenever a member that it needs for a quorum has refused for lack of room.

| Rejected | Why |
|---|---|
| Empty the reserves every few minutes | A hostile writer could then add proposals without end, until no merge could take them |
| Have a member offer its proposals in turn | That fills its places with different proposals, which is the jam |
| Name the member's run in the accept | It needs a new format of batches, and older clients would not send it |

## A merge that waits on an overfilled peer

A liar can give a merging replica as many proposals as a merge takes from one peer, and can do so again after a restart. That honest replica is then over the limit itself, and a later merge
does not count it. `known_issue_a_merge_waits_on_an_honest_peer_that_a_liar_has_overfilled` shows the wait, and the test after it that restarts of the merging replica end it. So does an eviction, or any honest writer, by adoption.

This stays, as a limit. The liar must hold a writer's key of a namespace that no honest writer serves, since otherwise the proposals are adopted. The threat model has only servers that lie.

No larger limit would end it. An honest peer may hold all that it was allowed to take, and its own proposals too. None can be dropped, since a chosen proposal may have one honest holder.
Renewing the limit by a timer would let the liar fill the 900 MiB that all namespaces share, and so stop their merges too. Finishing the merge without that one namespace would end it, and
[was only ever weighed on paper](../abandoned-proposals.md#bounding-a-merge).

## Tests

The schedule failed before each of the two fixes. The mutants are `reserves-never-lapse` and `one-full-member-earns-no-pause`.

The older schedule `offers-from-before-a-restart` had stopped testing anything. Since accepts are logged in batches, a restart keeps their order until they have left those, so no replica found another oldest proposal.
Both schedules now wait for that.

## Cost

One pass over the open proposals, once in a replica's run. A hostile writer can add one more set of reserves for each start, which is 8 MiB at f = 1.
A liar that claims to have no room can add a pause of up to 0.5 s to an accept that a slow honest member has already made fail. Nothing changed for an accept that succeeds, and it was not timed.
