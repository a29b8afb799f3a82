# A salvage stalled during a change of the map

**Found by** the simulator, in [a sweep](../stalled-seeds.md) with more changes of the map than usual.

A change had been abandoned, so three members of one group had copies of another group's slots left over. During the next change, that other group lost two disks and was salvaged.
A salvaged server first merges such leftovers from every member of their group. A member that has none answers that it has none, but did so only under a settled map. So the salvage waited for the change, which waited for the salvage.

It now gives that answer in any phase, to a server that held the slots before the change. A newcomer to those slots never gets it, so no merge from an old group can mistake it for a lost disk.

The test is `a_member_with_no_leftovers_answers_an_heir_during_a_change`, which failed before. It costs nothing.
