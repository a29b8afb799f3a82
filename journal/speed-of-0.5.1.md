# The speed of 0.5.1

These timings compare 0.5.0 (8422bb8e) with two commits of 0.5.1: 831bdee9 for the main job, and 1a31e8b3 for the rest. Later commits were not timed, and some of them change wide reads and waves.

**The targets for pipelined `SET`s, pipelined gets, one merchant and cold gateways are missed.** Keys that expire and wide `MGET`s no longer fail calls in these loads, but their rates meet the targets only in some runs.

## Method

Both builds were release builds with default settings, on a quiet machine of 32 cores (virtual AMD EPYC). They took turns, 0.5.0 first, for three runs each, with no run to warm up. No run was dropped. Cells list the runs in order, and ratios are of medians.
The machine's cores waited under 1 s in all for their host in each run, except for 8 s in the third run of 1a31e8b3, which has its lowest rates.

## The targets

| Load | Target | 0.5.0 | 0.5.1 | Result |
|---|---|---|---|---|
| Pipelined `SET`s, a second | Twice 0.5.0's | 25,395 | 29,491 | 1.16 times, which is **42% short** |
| Their cold starts at 30 ms | No error in twenty | None in 15 | None in 17 | Three starts too few. The load did not show the fault on 0.5.0 either |
| Pipelined gets, a second | 1.4 times | 277,416 | 325,857 | 1.17 times, which is **16% short** |
| Pipelines on keys that expire | 85% of the rate, with no error | 43%, with errors | 85%, with none | Met by the median. One run is **3 points short** |
| Payments whose payers' limits expire | 85% of the rate, with no error | 50% failed | 0% failed, rounded | The script passes. It gives no exact count, and no rate at saturation |
| A merchant beside other payments | None fails at 60% of saturation, on twelve groups | 51% failed | 21% failed | Not measured as stated. These figures are of one overloaded group, where 5% of the other payments failed |
| One merchant alone, a second | 10,000 | 7,893 | 7,662 | No gain, and **23% short** |
| 5,000 writers beside `MGET`s of 2 keys | 90% of the rate, no error, and no wait over 500 ms | 97% | 82% | **8 points short**, and worse than 0.5.0. No error, and no wait over 425 ms |
| The same with 17 keys | The same | 29%, with errors | 94% | Met in all three runs |
| The same with 1,000 keys | The same | 54%, with errors | 92% | No error. One run is **21 points short**, and two exceed the wait **by 3 and 62 ms** |
| 16 gateways start cold | No payment fails | 13 to 14% failed, at the first start | 10 to 14% failed, at the second start | **Missed in all three runs** |
| The main job's other loads | None loses over 5% a CPU-second | | | **The wallet mix on 1,000 connections lost 13%** after the other loads, and gained 3% alone |

A provider's outage, a home's death, an added group and `backup --follow` were not timed here. Nor was [the first whole version](baseline.md).

## The main job

This ran on eight cores, at f = 3 with three `mixed` liars and two gateways. The script and the generator of 831bdee9 loaded both builds, except that each ran the library's put with its own.

```sh
CORES=0-7 ORDERED=1 KEYS=200000 SETTLE=3 DURATION=5 \
    LOADS="set put get wallet wallet-unpipelined transfer merchant payment" bench/main-job
```

No call failed, and no answer was wrong.

| Load, a second | 0.5.0 | 831bdee9 | Ratio |
|---|---|---|---|
| `SET` | 25,267; 27,034; 25,395 | 29,491; 29,491; 29,491 | 1.16 |
| Put, library | 99,335; 103,529; 102,482 | 107,245; 106,820; 101,779 | 1.04 |
| Get | 288,709; 270,975; 277,416 | 340,027; 313,593; 325,857 | 1.17 |
| Wallet mix, pipelined | 106,462; 120,949; 118,427 | 131,605; 152,661; 152,310 | 1.29 |
| Wallet mix, 1,000 connections | 90,483; 94,983; 90,885 | 92,571; 82,955; 82,212 | 0.91 |
| Transfer | 9,864; 9,410; 10,556 | 10,226; 9,324; 10,165 | 1.03 |
| Merchant | 8,192; 7,893; 7,662 | 8,519; 7,662; 7,532 | 0.97 |
| Payment | 5,764; 5,482; 5,373 | 4,875; 5,297; 5,141 | 0.94 |

| Load, a CPU-second | 0.5.0 | 831bdee9 | Ratio | p99 in ms: 0.5.0 | 831bdee9 |
|---|---|---|---|---|---|
| `SET` | 5,931; 7,378; 7,166 | 7,550; 7,757; 7,624 | 1.06 | 444; 338; 403 | 307; 330; 317 |
| Put, library | 14,839; 15,864; 15,963 | 15,520; 16,363; 14,897 | 0.98 | 137; 124; 112 | 109; 111; 117 |
| Get | 76,581; 66,448; 70,482 | 80,728; 73,510; 76,962 | 1.09 | 50; 56; 54 | 44; 48; 47 |
| Wallet mix, pipelined | 24,944; 29,005; 28,023 | 28,622; 29,945; 29,223 | 1.04 | 328; 268; 255 | 193; 186; 195 |
| Wallet mix, 1,000 connections | 13,680; 15,091; 14,082 | 13,904; 12,261; 12,016 | **0.87** | 46; 46; 47 | 47; 48; 47 |
| Transfer | 1,524; 1,529; 1,716 | 1,568; 1,496; 1,555 | 1.02 | 136; 150; 412 | 389; 322; 148 |
| Merchant | 1,867; 1,872; 1,836 | 2,089; 1,823; 1,878 | 1.01 | 164; 164; 189 | 153; 164; 315 |
| Payment | 1,085; 1,030; 973 | 938; 1,025; 995 | 0.97 | 242; 268; 258 | 240; 228; 216 |

Each p99 is that of the load's slowest kind of call.

The `SET`s of 831bdee9 used under four of the eight cores. Their three equal rates are 18 times the 8,192 calls in flight, over 5 s. So those calls seem to end together, and the figure has steps of about 6%.
Payments were slower in every run than in any of 0.5.0, and their median latency rose from 100 to 123 ms. The cause was not traced.

The wallet mix on 1,000 connections then ran alone, on a new cluster and with nothing else on the machine:

| | 0.5.0 | 1a31e8b3 | Ratio |
|---|---|---|---|
| A second | 92,941; 94,894; 96,553 | 103,884; 100,008; 93,653 | 1.05 |
| A CPU-second | 15,147; 14,685; 15,533 | 16,637; 15,539; 14,364 | 1.03 |
| p99 in ms | 38; 37; 38 | 35; 36; 37 | |

No call failed, and the loss did not show. In the first series, the seven honest replicas' CPU rose most, from 14.8 to 19.3 µs a call. The loads before it had written more on the newer build, so compaction may explain that. This was not checked.

## The testers' loads

Three scripts ran at a time, each with eight cores, a network namespace and its stores in memory. They have no liars. Models wrote them as testers of 0.5.0, and [tests/known-issues](../tests/known-issues) has versions of most.

| Load | Figure | 0.5.0 | 1a31e8b3 |
|---|---|---|---|
| 48 connections pipeline 32 commands on 5,000 keys, at 2 ms | Commands a second, with lifetimes of an hour | 10,822; 11,302; 11,534 | 22,018; 24,470; 20,877 |
| | Rate kept with lifetimes of 2 s, % | 47; 43; 42 | 88; 85; 82 |
| | Failed | 1,542; 1,617; 261 | 0; 0; 0 |
| Three pipelines of 300 `GET`s while their keys expire, at 40 ms | Failed | 900; 900; 900 | 0; 0; 0 |
| Payers with rate limits pay one merchant, at 2 ms. The servers pause once, for 1 s | Most a second, with no expiry | 5,092; 4,507; 4,952 | 5,968; 5,929; 4,710 |
| | Failed before the pause, at 60% of that | 1,880; 1,396; 0 | 0; 0; 0 |
| | Failed from 5 to 25 s after it, % | 50; 57; 47 | 0; 0; 0 |
| A merchant gets 600 payments a second through four gateways, while 3,000 callers pay among its customers | Its payments that failed, % | 51; 43; 56 | 17; 21; 22 |
| | The others that failed, % | 5; 6; 7 | 5; 5; 7 |
| Nine `MGET`s of 8,000 balances that are being paid | `MGET`s that failed | 3; 5; 4 | 0; 0; 0 |
| | Failed of 2,200 unrelated payments | 165; 221; 207 | 0; 0; 0 |
| 8,192 pipelined `SET`s through two new gateways, at 30 ms | Starts that ended in 140 s, all with no error | 5; 5; 5 | 6; 6; 5 |
| 600 payments a second begin at once through 16 new gateways, at 30 ms | First start with a failure | 1; 1; 1 | 2; 2; 2 |
| | Failed in it, of about 4,800 | 674; 614; 646 | 483; 684; 635 |

Some of the payments with rate limits failed in every run of both builds, at or after the pause. Their number was not kept.
On 1a31e8b3, most of the busy merchant's refusals said that too many operations were in flight. On 0.5.0, most had passed their deadline behind other transactions.

Last, 5,000 callers incremented eight keys through eight gateways at 10 ms. After 5 s, others read with `MGET`. Two keys are both hot, and the wider reads have all eight hot keys and idle ones.

| `MGET` | Build | Increments a second before | Rate kept, % | Failed increments | Their longest wait, ms | Failed reads |
|---|---|---|---|---|---|---|
| 2 keys, 500 a second | 0.5.0 | 22,368; 21,824; 25,323 | 97; 100; 79 | 0; 0; 0 | 317; 306; 300 | 0; 0; 0 |
| | 1a31e8b3 | 21,328; 23,188; 16,790 | 82; 75; 88 | 0; 0; 0 | 340; 373; 425 | 0; 0; 0 |
| 17 keys, 500 a second | 0.5.0 | 23,111; 22,098; 26,375 | 39; 29; 27 | 70; 547; 407 | 1,731; 1,769; 1,898 | 24; 44; 35 |
| | 1a31e8b3 | 22,344; 23,286; 14,167 | 92; 94; 99 | 0; 0; 0 | 388; 318; 431 | 0; 0; 0 |
| 1,000 keys, 50 a second | 0.5.0 | 23,188; 23,418; 21,483 | 54; 43; 59 | 0; 5; 673 | 997; 1,646; 1,757 | 7; 21; 10 |
| | 1a31e8b3 | 21,509; 21,270; 21,381 | 93; 92; 69 | 0; 0; 0 | 503; 476; 562 | 0; 0; 0 |

The counters and the 8,000 balances added up in every run. With two keys the builds' ranges overlap, so three runs don't prove a loss, but no run of 1a31e8b3 met the target.
