# What the second speed work of 0.5.0 gained

The method is that of [the first](first-speed-work-of-0.5.0.md): eight cores of an otherwise idle machine, f = 3, three `mixed` liars, two gateways, unordered pipelines and alternating runs. No answer was wrong, and no call failed.

| Load, a CPU-second | 0.4.1 (35692f82) | 4400d14c | Ratio of medians | Target |
|---|---|---|---|---|
| `SET` | 6,716; 6,562; 8,594 | 13,292; 14,372; 14,219 | **2.12** | 2 |
| Put, library | 4,036; 4,558; 5,325 | 14,300; 15,730; 17,094 | **3.45** | 2.5 |
| Get | 73,664; 87,817; 92,151 | 113,328; 113,537; 106,697 | 1.29 | 1.5 |
| Wallet mix, pipelined | 20,084; 21,673; 21,266 | 38,693; 42,175; 41,837 | 1.97 | 2 |
| Wallet mix, 1,000 connections | 6,324; 6,989; 8,019 | 12,089; 16,085; 14,726 | **2.11** | 2 |
| The same at 17,000 a second | 2,703; 2,713; 2,577 | 4,515; 7,791; 6,569 | **2.43** | 2 |
| Transfer | 1,006; 842; 812 | 1,016; 1,617; 1,537 | 1.83 | About 3 |
| Payment | 443; 463; 444 | 766; 1,104; 1,050 | 2.36 | 3 |
| The same at 560 a second | 117; 114; 115 | 240; 380; 289 | 2.51 | 3 |

The machine's speed varied, so the bold rows are not safe margins. Against 0.4.1's best run, a `SET` gains 1.65 times and the 1,000 connections 1.84. Against the 6,800 puts that were measured for the target, a put gains 2.3 times.
The puts here follow the gateways' `SET`s of the same keys, which slowed both earlier builds.

A payment sends 57 to 60 kB, where it sent 204 to 213. The light payments' p99 is 65 ms against 35 to 38, and their median 38 against 16.

| µs, in the median run | Seven honest replicas | Three liars | Gateways | Generator | The floor, in all |
|---|---|---|---|---|---|
| `SET` | 31 | 20 | 18 | 1.4 | 28 |
| Wallet mix, 1,000 connections | 15 | 7 | 31 | 15 | 40 |
| Transfer | 248 | 143 | 225 | 34 | 135, for five writes of its ten |
| Payment | 379 | 179 | 370 | 25 | |

A `SET` is at 2.5 times its floor, and the 1,000 connections at 1.7 times. A gateway still pays as much for a transfer as for twelve `SET`s, mostly in [cache misses](attempts-as-columns.md).

## Other set-ups

These ran four at a time, on eight cores each and one disk, so they are noisier. They are ratios of the medians of three alternating runs against 0.4.1, and **none is of the last build**.

| Set-up | 1f4cb760 | 51a4af05 |
|---|---|---|
| Ordered `SET`s, gets and wallet, the default | 0.58, 0.63, 0.68 | 0.51, 0.56, 1.06 |
| Four groups: light wallet, payments, light payments | 1.16, 1.76, 1.45 | 1.34, 2.78, 1.61 |
| f = 1: `SET`, wallet, payment | 1.47, 1.57, 1.42 | |
| No liars: `SET`, payment | 1.52, 1.55 | |
| 16 KiB values: get, 1,000 connections | 1.17, 1.28 | |

**The ordered `SET`s failed 1,000 to 15,000 calls in every run.** [Later changes](large-attempts.md) cut that, and did not end it. 0.4.1 keeps no order, so these ratios include the price of that.

## Failures

`bench/failures` ran at 5,400 operations a second with no liars, beside two other benchmarks. Cells are the payments' p99 in ms, and in brackets the failed calls. [Later figures](switching-under-load.md) are from single runs.

| Case | 1f4cb760 | f7013ee0 |
|---|---|---|
| None | 84, 78, 77 | 97, 92, 94 |
| A server is replaced | 205, 162, 281 | 262, 252, 221 |
| A group is added | (2,434), (2,723), (2,527) | 1,171 (307), 922 (170), 864 (221) |
