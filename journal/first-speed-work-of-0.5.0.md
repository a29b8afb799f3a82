# What the first speed work of 0.5.0 gained

Each change's own entry was measured on a crowded machine. These are all of them together, on one that ran nothing else. [The run on 56 machines](where-the-time-goes.md) is recorded apart.

## CPU

These are operations a CPU-second over all processes, from `bench/main-job` with `KEYS=200000 SETTLE=3 DURATION=4` on eight cores, with f = 3, three `mixed` liars, two gateways and unordered pipelines.
The builds ran alternately under the later one's generator, except for the library's puts. No answer was wrong. 0.4.1 failed up to 116 payments in a run, and the later build none.

| Load | 0.4.1 (35692f82) | 88766d23 | Ratio of medians | Target |
|---|---|---|---|---|
| `SET` | 7,582; 6,273; 6,891 | 10,415; 8,880; 9,637 | 1.40 | 2 |
| Put, library | 5,596; 4,717; 4,443 | 7,386; 6,794; 7,416 | 1.57 | 2.5 |
| Get | 83,962; 68,878; 68,078 | 96,744; 99,898; 107,260 | 1.45 | 1.5 |
| Wallet mix, pipelined | 23,215; 19,037; 23,088 | 31,191; 32,371; 33,009 | 1.40 | 2 |
| Wallet mix, 1,000 connections | 8,457; 7,671; 8,010 | 11,820; 14,538; 12,435 | 1.55 | 2 |
| The same at 17,000 a second | 2,607; 2,661; 2,667 | 5,895; 6,956; 6,571 | **2.47** | 2 |
| Transfer | 764; 731; 830 | 1,063; 1,133; 1,250 | 1.48 | About 3 |
| Payment | 390; 386; 404 | 650; 719; 764 | 1.84 | 3 |
| The same at 560 a second | 119; 116; 117 | 121; 115; 117 | **1.00** | 3 |

0.4.1's `SET`s and gets were slow in this sitting. Two others gave it medians of about 8,500 and 82,000, against which the ratios would be only 1.13 and 1.2.
A payment sends 65 to 67 kB, where it sent 213 to 223. The light wallet's p99 is 7 ms for gets and 35 for writes, against 11 to 16 and 26 to 49. The light payments' is 55 ms, against 41 to 46.

| µs, in the median run | Seven honest replicas | Three liars | Gateways | Generator | The floor, in all |
|---|---|---|---|---|---|
| `SET` | 48 | 33 | 21 | 1.5 | 28 |
| Wallet mix, 1,000 connections | 18 | 9 | 36 | 18 | 40 |
| Transfer | 333 | 197 | 313 | 40 | 135, for five writes of its ten |
| Payment | 563 | 283 | 511 | 34 | |

### Light payments lost a gain

An hour earlier, d050504e gave 275, 254 and 340 light payments a CPU-second, against 115 to 120. But their p99 was 89 to 95 ms, against 32, where 30 more are allowed.
The gain then went, with the delay. The cause was 81218352, which stopped holding attempts for the client's timetable because a crowded machine showed no gain from that. A crowded machine makes batches larger by itself, so it can't judge pacing.

7c3905dd ran alternately with and without that commit, on another machine that was nearly idle.

| Attempts | Light payments a CPU-second | p50, ms | p99, ms |
|---|---|---|---|
| Begin at once | 209; 177; 195 | 35; 17; 20 | 65; 54; 57 |
| Are held for the timetable | 357; 340; 304 | 37; 37; 38 | 56; 55; 60 |

So the hold gains 1.7 times at the same p99, and doubles the median. It [has since gone back in](attempts-as-columns.md#light-payments).

### What else stands in the way

- **An honest replica pays 6.8 µs for a `SET`,** where the model pays 2. [Its entry](batches-on-the-replica.md) has the profile.
- **A liar costs 1.6 times as much as an honest member** under `SET`s, and counts in the total.
- **The library's put costs its own process 43 to 50 µs,** which is twice a whole gateway's `SET`. That is untraced, and a crowded machine showed only 25 to 29.
- **A transfer makes ten replicated writes,** so it can't cost much less than ten `SET`s.

The ordered default, f = 1, four groups, 16 KiB values, lone calls and etcd were not measured in these sittings.

## Failures

`bench/failures` ran at 5,400 operations a second, a sixth of them payments, with f = 3, no liars and a round trip of 2 ms. That rate is the same for both builds, so it is a smaller share of the later one's capacity.
Three sets of cases ran at once, on eight cores each and one disk. Cells are the payments' p99 in ms in three alternating runs, and in brackets the failed calls. A dash means that over 1% of the payments failed.

| Case | 0.4.1 | ed55b6f1 |
|---|---|---|
| None | 311, 295, 234 | 90, 85, 85 |
| A server is killed | 301, 319, – (87) | 87, 88, 117 |
| A server is frozen | 214, 250, 254 | 89, 167, 120 |
| A server is rebuilt | 227, 234, 285 | 94, 98, 89 |
| A provider leaves and returns | 582, 729 (54), 623 (53) | 177, 127, 223 |
| All servers restart in turn | – (269), – (309), – (461) | 103, 110, 138 |
| A server is replaced | – (202), – (86), 553 | 326, 127, 309 |
| A group is added | – (4,296), – (2,898), – (4,212) | **– (547), – (518), – (719)** |
| A home is killed: others' callers | 453, 381, 266 | 104, 102, 139 |
| A home is frozen: others' callers | – (85), 1,073 (53), – (77) | 664, 352, 362 |
| A home restarts: others' callers | 412, 1,028, 848 | 103, 334, 201 |
| A home restarts: its own callers | – (714), – (1,194), – (802) | **– (361), – (914), – (900)** |

So only adding a group and a gateway's own restart still fail calls. The p99 more than doubles in some runs of a provider's return, a replacement, and a frozen or restarted home. [Another entry](calls-during-failures.md) traces some of those.
