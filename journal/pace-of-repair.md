# The pace of repair

A replica paced its followers by counting keys, at a cost for each that was a constant. That was too many when they were on disk, and far too few when the replica had time.

Now a stopwatch times each step of repair. Steps end after about 0.3 ms, and clients come first in the next turn. Followers get `repair_percent` of the time, and the replica's own catching up three times as much, since the group is short of a vote meanwhile.
Both fall to a quarter while clients keep the loop busy.

| Also changed | Why |
|---|---|
| A lookup's keys go in runs of 32, with one verdict for a run that every peer confirms | Judging was done key by key, and nearly all keys are alike |
| The store gives a run's index entries together, and reads ahead for a fetch | Each was a cache miss of its own |

Checking signatures on threads of low priority was considered. It would starve a rebuild on a machine that is always busy.
