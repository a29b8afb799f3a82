# Slowing down while a queue stands

The timers and the choice of seven that this entry describes were later replaced by [one flow controller](flow-control.md).

## Problem

Every timer had been tuned on loopback. The first run on 40 separate servers, with no liars, no added delay and only a million
keys, gave a get p50 of **65 ms at a quarter of the peak**. Sixteen client processes at full speed got 109,000 operations a
second, while eight at a fixed rate got 240,000. More clients made it slower.

No replica was busy: each used 40% of one core. The virtual network costs far more for a packet than loopback does, and its
tunnels took as much CPU as the replicas. At 2,000 operations a second a get took 3 ms. With four client processes in place of
eight, the same 60,000 a second took 10 ms. So the queue was one of packets. A client sends each of 40 servers a packet every 1 or
2 ms, however little it has to say and however long the last ones have waited.

## Options

Single runs of 4 to 8 s, with the wallet mix. Latencies are a get's p50/p99 in ms.

| Client's pace | 60,000 a second, 8 processes | 240,000, 8 processes | 240,000, 4 processes | Most a second, 16 processes |
|---|---|---|---|---|
| 250 µs, the default | 65/193 | 41/385 | 20/225 | 109,000 |
| 500 µs | | 25/116 | 18/297 | |
| 1,000 µs | | 15/52 | 24/122 | |
| 2,000 µs | | 22/62 | | 378,000 |
| **250 µs, slowing by itself** | 15/42 | 22/54 | 29/512 | 279,000 |

A longer fixed pace is as good or better here, but its beat of 8 ms would alone break a 5 ms budget on a network that has no
queue. Nobody should have to find that setting. So the client finds it:

- It already knows each replica's latency, and the least that it has seen. The difference is queueing. At first it took the value in the
  middle of a quorum, which liars can't move outside the honest range, and then the least over its groups, so that one slow group
  wouldn't slow the rest. Both choices were [wrong](#the-wrong-queue).
- Only the least value in a window counts, so a passing stall changes nothing.
- The pace moves one step a window towards an eighth of that queue, up to eight times the default.

With four processes it did not help. Each was asked for 60,000 a second, and one such client tops out near 80,000 on those cores.

On loopback, alternating 2 s runs showed no harm: 217,000 and 212,000 operations a second before, 222,000 and 217,000 after.
Puts alone gave 107,000 and 81,000 before, 90,000 and 83,000 after. A later look found that 1,024 waiting callers hold a queue of
3 to 6 ms by themselves, so slowing now begins at 8 ms, not 4.

## A wrong guess

In the scaling runs, one group's servers were half idle while a get took 45 ms. That looked like the slowdown feeding on its own
delay. It was the single client thread, which was full. With the slowdown capped near the old pace, 16 groups did 534,000
operations a second, against 676,000 with it.

## The wrong queue

At the peak on one machine, a get's p99 had gone from tens of milliseconds to [hundreds](beat.md#a-longer-tail-at-the-peak), with
refused operations. It looked like a regression, and the plan was to bisect. That was the wrong tool. Three alternating runs on 5 million
keys did put `2b38dd2` at 65 to 245 ms and `5a6f502` at 268 to 729. But on a faster machine the order was reversed: 12 to 17 ms for the old
build, and 6 to 9 for the new. Confined to 20 or 16 of that machine's cores, both collapsed. So this is a cliff that both have,
and the newer build stood a little nearer to it. Which commit moved it was never found.

A line from each client every 250 ms, with its pace, CPU and each replica's latency, showed the cliff:

- Three honest members of one group, and probably its liars, were 50 to 400 ms behind. The other 34 replicas answered in 1 to 5 ms. With
  three liars every honest member is needed, so a quarter or more of all operations waited.
- The clients saw no queue, since the least busy group had none. Nor had the middle member of the busy one.
- A client at full pace took 48% of a core, and one that had slowed took about 10%, for the same load. Idle replicas and fast clients
  were spending on small packets the CPU that the three needed.

Each cell is one run of 5 s at 240,000 a second, on a million keys, with three `mixed` liars: a get's p99 in ms, and any errors.

| Whose queue counts | 20 cores | Again | 16 cores |
|---|---|---|---|
| The middle member, in the least busy group | Failed; 20,698 | 750; 1,232 | Failed; 71,011 |
| The middle member, mean of the groups | 223 | 153 | 471 |
| The last that a quorum needs, mean of the groups | 27 | 578 | 126 |
| **The last that a quorum needs, in the busiest group** | 116 | 124 | 140 |
| The same, recovering a step in 8 windows | 39 | 137 | 77 |

"The last that a quorum needs" is the value that f members exceed, so liars still can't raise it past an honest one's. With many groups the
busiest would nearly always have a queue, so the client takes the least of the busiest quarter. That differs only from five groups up, and
was not measured. **The price** is the one that the first design avoided: one slow group in four now adds up to a beat, 16 ms, to the others'
operations. A beat for each group would not have freed their CPU.

What was left was oscillation: the slow pace drains the queue, the pace recovers, and the queue is back. The host was slower for these runs.

| Windows for a step back | 20 cores | Again | 16 cores |
|---|---|---|---|
| 1 | 313; 1,185 | 177 | 492 |
| 8 | 74 | 87 | 279 |
| 1 down to the pace at which the queue last came back, then 32 | 98 | 246 | 381 |
| The same, with a step's margin | 83 | 127 | 223 |
| **1, until the queue has come back once, then 16** | 69 | 67 | 202 |

A constant 32 was best of all in three other runs (25, 27 and 57), but a single stall would then cost half a minute of slow beats.
Starting at a queue of 4 ms, or slowing up to 12 times, made no clear difference.

Other guesses that were tried and were not the cause: asking everyone for contended keys, huge pages in the clients, and the beat itself.
Turning off the first or the last did shorten the tail in one run each, on 20 cores.

[The result](figures-of-0.1.0.md#the-whole-peak), alternating with `2b38dd2` on 5 million keys, on a slower machine whose host was busy. A get's p99 in ms:

| Turn | Build | At 120,000 | At 240,000, twice | Errors | Per CPU-second | Seconds waited for the host |
|---|---|---|---|---|---|---|
| 1 | `2b38dd2` | 88 | Failed; failed | 209,440; 89,868 | 8,051; 8,714 | 54 |
| | `6fb7413` | 51 | 100; 266 | 0 | 10,019; 9,684 | 120 |
| 2 | `2b38dd2` | 40 | Failed; 606 | 65,331; 864 | 8,626; 8,899 | 287 |
| | `6fb7413` | 64 | 129; 151 | 0 | 10,113; 10,005 | 376 |
| 3 | `2b38dd2` | 23 | 63; 68 | 0 | 8,770; 8,832 | 5 |
| | `6fb7413` | 53 | 93; 105 | 0 | 9,785; 9,747 | 20 |

The new build did not collapse there, and an operation costs about a ninth less. **In the calmest turn the old build still had the shorter tail**, at both rates. Slow beats
probably account for some of that, since the median rose too, from 15 ms to 19.

The cliff has moved, and is still there. The faster machine, at a time when its host took 91 s from it, gave the new build 19,984 and 272 errors at 240,000,
and a get p99 of 453 ms in the second run.

On 22 separate machines with two groups, at 190,000 a second, the change did no harm. In three pairs of runs a get's p50/p99 was 34/206, 43/250 and 27/161 ms
before it, and 31/160, 26/113 and 21/168 after. The new build always ran second.

## What it does not fix

The budget is [still missed](figures-of-0.2.0.md) on that network at every rate, even at a tenth of the peak. A queue has
to stand before the client slows, so it settles at a shorter queue and never at none.

Forwarding gateways send far fewer packets, and the servers' machines were 29% busy in place of 52%. But a get took more than twice
as long through them. That was not profiled.
