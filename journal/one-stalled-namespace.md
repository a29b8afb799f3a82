# One namespace's stalled merge

## The problem

A newcomer takes over a set of slots only once it has merged every namespace from the old group. So one namespace that can't merge holds up the change for all.
A stall that is there from the start holds the change while it copies, and the old group goes on serving. One that begins in the switch stops every key that moves to a new group.

In [the sweeps of 0.5.0](stalled-seeds.md#the-sweeps-of-050), 17 of 23 stalls were merges, and most of those were in the hostile namespace.

## The model

`experiments/changes/stalled_namespace.py` explores every history of one key at f = 1, with one liar, one lost disk, and any restarts and stalls. It has no ballots, horizons or second change.

| Design | One server is replaced | A whole group is | States |
|---|---|---|---|
| Wait for every namespace, as now | Safe | Safe | 1,958 and 12,016 |
| Settle. The newcomer counts as a lost disk in that namespace | Loses the write | Loses the write | 2,704 and 44,224 |
| Settle, and keep the old servers in the map until that namespace has merged | Safe | Safe | 2,236 and 19,016 |
| Don't settle. Newcomers serve what they have merged, and store which namespaces those are | Safe | Safe | 1,958 and 12,016 |
| They store nothing. After a restart the rest counts as a lost disk | Needs a salvage | Needs a salvage | 2,188 and 32,912 |
| They store nothing. After a restart they merge everything from the old group again | Wrong answer | Wrong answer | 2,978 and 178,056 |

**Settling is unsafe with today's map.** A write is on the liar, the server that leaves and one more. The change settles, the leaver is retired, and the third loses its disk. That is one liar and one lost disk, and no copy is left.
If a whole group is replaced, no fault is needed.

**Both safe designs need a new format.** A settled map lists no old server, so nobody can reach or authenticate one, and each erases its key when it sees that map. The first design therefore needs a new phase in a signed and stored format.

The second needs a new note in the store. A ledger says `Lost` both for a namespace that has yet to merge from the old group, and for one whose disk was lost after it had voted in the new group. The first must not wait for the new group, which may have nothing. The second must.
It would also need two sets with the same slots, and a way to be silent about one namespace. And the change would still not end, so no old server could go and no other change begin.

So the issue stays open. The second design is the smaller step, for a release that changes the store's format anyway.

| Also weighed, on paper | Why not |
|---|---|
| If at most f are replaced, count the newcomer as lost in that namespace, and don't settle | The newcomer would stop asking the leaver. A stall that the leaver's return ends today would then need an override |
| Keep the note in the marker, so that a restart counts as a reboot | It is the last row of the table. A merge from the old group replaces a final top with an older one until the watermark has passed it |

## What was done instead

[The commonest cause without a liar is cured](bugs/unbacked-write-stalls-a-newcomer.md) while the fourth member is running.
The other common one is a liar that a merge needs. It can always fall silent, so no rule helps, and `status` names it for `declare`.
