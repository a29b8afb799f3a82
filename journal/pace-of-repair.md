# The pace of repair

A replica paced its followers by counting keys, at a cost for each that was a constant. That was too many when they were on disk, and far too few when the replica had time.

Now a stopwatch times each step of repair. Steps end after about 0.3 ms, and clients come first in the next turn. Followers get `repair_percent` of the time, and the replica's own catching up three times as much, since the group is short of a vote meanwhile.
Both fall to a quarter while clients keep the loop busy.

| Also changed | Why |
|---|---|
| A lookup's keys go in runs of 32, with one verdict for a run that every peer confirms | Judging was done key by key, and nearly all keys are alike |
| The store gives a run's index entries together, and reads ahead for a fetch | Each was a cache miss of its own |

## Figures

The aim was twice the rate of 0.4.1, with at most twice the p99 of gets. **The rate was missed.** These are runs of `bench/hour-away` at f = 1 and 3,000 operations a second, on a machine whose load was 150 to 200. The new build had no LTO, which costs a tenth.

| Return | Missed keys | 0.4.1: seconds, and a get's p99 before and during | Now |
|---|---|---|---|
| With its disk, aged records | 300,000 | 11.9 s, 7 and 35 ms | 8.0 s, 5 and 28 ms |
| Empty, aged records | 320,000 | 8.3 s, 10 and 42 ms | 9.7 s, 12 and 42 ms |
| With its disk | 800,000 | 31.5 s, 9 and 33 ms | 27.8 s, 8 and 30 ms |
| Empty | 820,000 | 20.7 s, 12 and 35 ms | 21.8 s, 17 and 26 ms |
| Empty, on eight cores, one build after the other | 520,000 | 8.1 s, 4 and 31 ms | 8.4 s, 9 and 16 ms |

No pace binds at this load. In both builds the returning replica's loop was nearly always running or waiting for a core, at about 7 µs a key. Its profile is flat, and looks like cache misses in the tables of hints, the agenda and the acceptor.
To double the rate, an empty disk would have to take whole pages of final writes past those tables. A load that fills the peers' loops, where the pace does bind, could not be measured on this machine.

Checking signatures on threads of low priority was considered. It would starve a rebuild on a machine that is always busy.

## Resting for other processes

A replica with a backlog [later came to rest](switching-under-load.md) in proportion to its waits for a core. For a member that is catching up, that [was a mistake](bugs/returning-member-rests.md). These are single runs at f = 3 on eight cores, with no LTO.

| The rest's weight | Seconds for 500,000 missed keys | A get's p99 before and during, ms | The payments' p99 in `CASES=provider bench/failures`, with no liars |
|---|---|---|---|
| 24 | 31.6 | 7, 22 | 169 |
| 2 | 5.4 | 9, 13 | 158 |
| **None** | 4.4 | 6, 14 | 182 |

The differences in the last column are within the noise, so the rule went.

## The figures of 0.5.0

Each pair of builds ran one after the other, at f = 3 and 15,000 operations a second on eight cores, with the records in memory. The first pair is of release builds. In the others, the new one had no LTO. The machine's speed varied by up to twice.

| Return | Missed keys | Seconds: 0.4.1, and now | Times as fast | A get's p99 now, before and during, ms |
|---|---|---|---|---|
| With its disk | 500,000 | 12.4, 4.3; 9.0, 6.2 | 2.9; 1.5 | 7, 13; 13, 30 |
| Empty | 600,000 | 11.6, 6.1; 8.0, 6.4 | 1.9; 1.25 | 8, 32; 10, 21 |
| With its disk, aged records | 100,000 | 2.4, 1.4; 3.1, 1.4 | 1.7; 2.2 | 8, 13; 8, 15 |
| Empty, aged records | 200,000 | 3.0, 2.1; 3.4, 2.4 | 1.4; 1.4 | 7, 14; 7, 18 |

So a member that kept its disk is near the aim, and **a rebuild misses it**, in its rate and in the gets' p99. The rebuilt replica's loop runs or waits for a core nearly all of the time, at 5 to 7 µs a key. No function takes over a twentieth of that by itself.
