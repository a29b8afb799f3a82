# Release 0.1.0 on one machine, against its targets

Every process of a run shared one machine: 32 virtual AMD EPYC cores and one disk, on a shared host whose speed can move by a
third within minutes. [Separate machines](figures-of-0.2.0.md) has the 40-server deployment, 36 million missed writes, and scaling
over machines. [Benchmarking](../docs/performance.md) explains the scripts.

The build is `942fee2`, unless a section names another. Groups have ten replicas (f = 3), fsync and TLS are on, and values have 300 bytes. Three replicas are
`mixed` liars unless a section says otherwise. CPU counts replicas, gateways and clients. Figures from separate runs are parted by
semicolons, and no run was dropped. No run had a wrong answer, and errors are given wherever there were any.

The latency budget is a p99 of the round trip plus 5 ms: once for a get, twice for a put and three times for a swap. Hot keys
count apart. On loopback that is 5, 10 and 15 ms.

## Beside etcd

```sh
DURATION=6 ETCD_CONCURRENCY="2048 8192" QUORATE_CONCURRENCY="2048 8192" bench/versus-etcd "$(bench/fetch-etcd)"
```

Two runs, on 8 cores with a million keys, in a closed loop. etcd 3.5.16 has three members, no TLS and no compaction. It is shown at
its cheaper concurrency, even in the first run of uniform puts, where it refused 128,010 of them. Quorate's compaction was running in every row.

| Operations per CPU-second | etcd | Library, 8,192 in flight | Gateways, 8,192 in flight | Target |
|---|---|---|---|---|
| 5 gets to 1 put, Zipf | 7,319; 8,369 | 31,088; 32,962: **4.2x; 3.9x** | 29,382; 29,345: **4.0x; 3.5x** | 5x: **missed** |
| 5 gets to 1 put, uniform | 6,169; 8,332 | 34,591; 33,261: **5.6x; 4.0x** | 27,056; 30,800: **4.4x; 3.7x** | 5x: **missed** |
| Puts, Zipf | 4,453; 5,411 | 11,621; 13,519: **2.6x; 2.5x** | 11,914; 14,099: **2.7x; 2.6x** | 2x: **met** |
| Puts, uniform | 4,206; 4,275 | 12,014; 11,121: **2.9x; 2.6x** | 11,100; 10,379: **2.6x; 2.4x** | 2x: **met** |

```mermaid
xychart-beta
    title "Times etcd's operations per CPU-second, worse run (line: target)"
    x-axis ["5:1 Zipf, library", "5:1 Zipf, gateways", "5:1, library", "5:1, gateways", "Put Zipf, library", "Put Zipf, gateways", "Put, library", "Put, gateways"]
    y-axis "Ratio" 0 --> 6
    bar [3.9, 3.5, 4.0, 3.7, 2.5, 2.6, 2.6, 2.4]
    line [5, 5, 5, 5, 2, 2, 2, 2]
```

The one ratio over 5 comes from a slow run of etcd. Both stores are saturated there, and far outside the latency budget. p99 was 135 to 338 ms
for etcd where it refused nothing, and 77 to 197 ms for Quorate. With 2,048 in flight Quorate's p99 is 25 to 74 ms, its batches are smaller,
and uniform puts through gateways miss 2x:

| Times etcd, 2,048 in flight | 5:1, Zipf | 5:1, uniform | Puts, Zipf | Puts, uniform |
|---|---|---|---|---|
| Library | 3.7; 3.2 | 4.7; 3.0 | 2.3; 2.2 | 2.6; 2.5 |
| Gateways | 2.7; 2.6 | 4.1; 3.1 | 2.6; 2.3 | 1.9; 1.9 |

The journal has [the profiles and two runs on another machine](versus-etcd.md), and
[alternating runs against the first whole version](baseline.md#the-final-build).

## One group inside the budget

Two runs of 10 s at each rate, open loop. The ratio is to saturated etcd on the same load, in the run just before.

```sh
CORES=0-7 GROUP_COUNT=1 PROCESSES=2 KEYS=1000000 WORKLOAD=get-put-zipf RATES="60000 90000 120000" bench/peak
```

| Cores | Offered a second | Per CPU-second | Times etcd | Get p99 ms | Put p99 ms | Budget |
|---|---|---|---|---|---|---|
| 8 | 60,000 | 14,143; 11,920 | 1.9; 1.4 | 3.6; 5.1 | 8.4; 11 | **Met**; missed |
| 8 | 90,000 | 17,306; 16,031 | 2.4; 1.9 | 6.7; 6.5 | 14; 13 | Missed |
| 8 | 120,000 | 21,051; 19,344 | 2.9; 2.3 | 6.8; 14 | 14; 26 | Missed |
| 16 | 90,000 | 14,218; 13,349 | 1.9; 1.6 | 4.5; 4.6 | 11; 11 | Missed for puts |
| 16 | 120,000 | 17,457; 17,517 | 2.4; 2.1 | 5.4; 5.4 | 13; 12 | Missed |
| 16 | 150,000 | 19,719; 19,434 | 2.7; 2.3 | 8.5; 18 | 18; 35 | Missed |

```mermaid
xychart-beta
    title "p99 of puts (upper) and gets (lower) on 8 cores, worse run"
    x-axis "Offered a second" ["60,000", "90,000", "120,000"]
    y-axis "ms" 0 --> 28
    line [11, 14, 26]
    line [5.1, 6.7, 14]
```

## The whole peak

`DURATION=8 RATES="120000 240000 240000" bench/peak`: 40 replicas and 16 client processes, with the wallet mix over 5 million keys,
open loop. The target is 240,000 a second inside the budget. It is **missed**. These are three runs of `6fb7413`, whose data path is the same.

| Offered a second | Per CPU-second | Get p99 ms | Put p99 ms | Swap p99 ms | Errors |
|---|---|---|---|---|---|
| 120,000 | 4,902; 4,912; 4,723 | 51; 64; 53 | 93; 108; 84 | 127; 156; 116 | 0 |
| 240,000 | 10,019; 10,113; 9,785 | 100; 129; 93 | 163; 207; 158 | 659; 754; 506 | 0 |
| 240,000 again | 9,684; 10,005; 9,747 | 266; 151; 105 | 317; 229; 170 | 1,253; 1,049; 799 | 0 |

The whole rate was served, with a median get of 18 to 24 ms. It fills the machine, and [packets are the largest cost](beat.md#the-peak-is-still-missed).
The cores waited 120, 376 and 20 s in all for the host's. So near its limit, [the tail follows the machine's speed](standing-queues.md#the-wrong-queue):
a fourth run, on another machine while its host was busy, had 19,984 and 272 errors at 240,000.

## Distance

`DURATION=5 WARMUP=1 bench/distance`, one run: the wallet mix at 20,000 a second, behind relays. Times are in ms, for get, put and swap.

| Round trip | p50 | p99 | Budget | Hot keys' p99 |
|---|---|---|---|---|
| 2 | 3.6, 8.3, 13 | 4.9, 10, 18 | 7, 14, 21: **met** | 7.6, 10, 32 |
| 20 | 22, 44, 67 | 23, 46, 71 | 25, 50, 75: **met** | 24, 46, 182 |
| 65 | 67, 134, 202 | 68, 136, 206 | 70, 140, 210: **met** | 69, 136, 537 |
| 2, 20, 40 and 65, by provider | 42, 85, 128 | 68, 110, 155 | 70, 140, 210: **met** | 68, 110, 408 |

## Hot keys

`CORES=0-13 WRITER_CORES=14-31 DURATION=3 bench/hot-keys`, ranges of five runs. The writers have cores of their own. Other keys carry 12,000
operations a second, and with no burst their p99 was about 2 ms for gets and 4 for puts.

| 5,000 writers of one key | Result | Target | Other keys' p99 ms (budget 5, 10) |
|---|---|---|---|
| Separate clients put | All saved, p99 399; 545; 371; 360; 410 ms | 500 ms: **met in four runs of five** | Get 6.9 to 12, put 12 to 22: **missed** |
| 50 processes increment | Each applied once, in 0.11 to 0.22 s | 2 s: **met** | Get 1.8 to 2.5, put 3.9 to 5.8: **met** |
| Separate clients increment | Each applied once, at 408 to 504 a second | Half of one writer's 333 to 439: **met** | Get 2.6 to 4.3, put 5.4 to 9.3: **met** |

No read of the hot key took more than two rounds in these runs, which **meets** that target. A client's first collision on a key can take three,
and [three reads did](hot-keys.md#on-the-final-build) in a run on a busy host.

## Attacks

`DURATION=2 KEYS=50000 bench/attacks`, one run of each of 20 attacks by three liars. Throughput is closed loop, relative to the first row's
342,179 a second. p99 is at 60,000 a second.

| Liars | Throughput | p99 ms: get, put, swap |
|---|---|---|
| None, before and after the attacks | 1; 0.89 | 2.5, 7.5, 12; 2.3, 7.7, 13 |
| `lagging` | **0.80** | 2.5, 7.8, 13 |
| `sometimes-silent` | 0.85 | 2.7, 8.5, 14 |
| `slow` | 0.88 | 2.3, 7.8, 14 |
| `mixed` | 0.94 | 2.2, 7.6, 12 |
| The worst of the other 16, for each figure | 0.89 | 2.8, 9.3, 15 |

At most 15% of throughput is **missed**, for `lagging`. At most 1.5 times p99 is **met**: the worst ratio is 1.24. The two rows with no liars show the
noise, and [a run on another machine](choosing-replicas.md#on-the-final-build) was worse.

## A replica returns

`DURATION=4 CASES="idle marker reboot" MISSED=1000000 bench/hour-away`, one run of `a3a62e7`, with no liars. The group carries 50,000 gets and 10,000 puts a second meanwhile.

| After a million missed writes | Seconds | Get p99 ms: before, during | Put p99 ms | Bytes over the records' | Peak MiB, and the index's part |
|---|---|---|---|---|---|
| With its marker | 13.1 | 1.03, 1.39 | 5.8, 6.0 | 1.06 | 145, 38 |
| After a reboot | 9.9 | 1.06, 1.35 | 5.8, 5.9 | 1.11 | 232, 73 |

| Target | Result |
|---|---|
| 36 million missed writes in 10 minutes, in bounded memory | See [separate machines](figures-of-0.2.0.md#an-hour-away) |
| Live p99 up by at most 20% | **Missed** for gets, at 35% and 27%. **Met** for puts |
| At most 1.5 times the missed records' bytes | **Met** |
| With nobody behind, repair takes at most 15% | **Met:** 8.6% of a replica's bytes, and 7.6% of the replicas' CPU |
| The same with lying feeds; a rebuild from an empty disk | **Not measured** here on this build. [The journal](repair-in-slices.md#figures) has earlier builds' figures |

## Changes and outages

`KEYS=250000 DURATION=3 SCENARIOS="replace grow drain outage" bench/live-change`: the wallet mix at 60,000 a second. The changes are ranges of four
runs. The outage is one run, with no liars. Times are in ms.

| Event | Took | Get p99: before, during | Put p99 | Swap p99 | Slowest operation | Longest gap |
|---|---|---|---|---|---|---|
| Replace a server | 3,020 to 3,739 | 2.4 to 3.0, 5.6 to 7.4 | 7.6 to 20, 11 to 13 | 13 to 28, 13 to 16 | 106 | 8 |
| Add a group | 3,926 to 4,396 | 2.8 to 14, 28 to 43 | 8.6 to 17, 40 to 59 | 13 to 24, 32 to 46 | 264 | 26 |
| Drain one of two groups | 4,274 to 4,452 | 5.2 to 17, 24 to 33 | 12 to 32, 47 to 59 | 19 to 43, 55 to 76 | 255 | 7 |
| A provider hangs | | 2.4, 2.2 | 8.0, 7.5 | 13, 13 | 56 | 2 |

No failed operation, no key paused for over a second, and no gap over 250 ms in an outage are all **met** at this rate. p99 up by at most 20% is
**missed** in every change. [Separate machines](figures-of-0.2.0.md#changes-under-full-load) has them under more load.

## More groups and clients

`DURATION=3 WARMUP=0.7 KEYS_PER_GROUP=10000 LOADS=cost SESSIONS=0 RUNS=10 bench/scaling`: five gets to one put, no liars, and two client processes
a group. Medians and ranges of six runs of `a3a62e7`, on a second machine of the same kind, whose cores waited 5 to 55 s a run for the host's. All groups share
the 32 cores, so compare cost.

| Groups | Library, per CPU-second | Gateways |
---|---|---|
| 1 | 29,447 (28,915 to 32,964) | 25,337 (25,125 to 26,371) |
| 4 | 18,670 (16,931 to 19,574) | 17,891 (17,232 to 18,887) |
| 16 | 10,214 (7,925 to 10,817) | 10,872 (10,554 to 11,140) |

```mermaid
xychart-beta
    title "Library (bars) and gateways (line)"
    x-axis "Groups" ["1", "4", "16"]
    y-axis "Operations per CPU-second" 0 --> 30000
    bar [29447, 18670, 10214]
    line [25337, 17891, 10872]
```

| Target | Result |
|---|---|
| 85% of linear throughput | See [separate machines](figures-of-0.2.0.md#more-groups). Here, 16 groups keep 35% of one group's operations per CPU-second, or 43% through gateways |
| A first operation doesn't wait for the whole cluster | **Met:** a new process's first get takes a median of 9 to 15 ms at every size |
| A replica serves 10,000 sessions | **Met**, slowly. With one operation in flight on each: 15,079 a second, p99 1.3 s, 148 MiB at a replica, and 61 ms for a new client's first get. One run of `GROUP_COUNTS= DURATION=3 KEYS_PER_GROUP=10000 bench/scaling` |

## Each kind of call

`DURATION=1 RUNS=20 WIDTHS="10 1000" SIZES="300 16384 1048576" bench/interfaces`, one run of `a3a62e7`, from one client process. "Alone" is the p50 of one
call at a time. The rest is a closed loop. These have no targets.

| Call | Library: alone, ms | ops/s | Per CPU-second | p99 ms | Gateway: alone, ms | ops/s | Per CPU-second | p99 ms |
|---|---|---|---|---|---|---|---|---|
| Get, absent | 0.26 | 366,449 | 125,496 | 9.0 | 0.40 | 239,616 | 108,916 | 11 |
| Get, 300 B | 0.29 | 189,835 | 65,460 | 15 | 0.42 | 179,363 | 61,426 | 19 |
| Get, 16 KiB | 0.32 | 20,977 | 13,193 | 75 | 0.50 | 25,874 | 12,500 | 65 |
| Get, 1 MiB | 3.0 | 529 | 269 | 52 | 3.6 | 514 | 252 | 59 |
| Multi-get of 10 | 0.31 | 15,149 | 6,763 | 17 | 0.47 | 15,244 | 6,571 | 19 |
| Multi-get of 1,000 | 3.9 | 249 | 83 | 27 | 8.5 | 142 | 55 | 38 |
| Put, 300 B | 1.4 | 83,776 | 11,539 | 42 | 1.7 | 84,601 | 11,235 | 41 |
| Put, 16 KiB | 1.7 | 8,640 | 1,671 | 208 | 1.9 | 8,660 | 1,533 | 229 |
| Put, 1 MiB | 11 | 168 | 33 | 108 | 13 | 144 | 22 | 138 |
| 5 gets to 1 put, 100 unpipelined connections | | | | | | 47,214 | 7,677 | 6.8 |
| The same, 5,000 connections | | | | | | 49,762 | 7,372 | 130 |

A new cluster started in 0.11 s. From a cold process, `quorate put` and `quorate get` each took 12 ms (medians of 20).
