# Slowing down while a queue stands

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

- It already knows each replica's latency, and the least that it has seen. The difference is queueing. It takes the value in the
  middle of a quorum, which liars can't move outside the honest range, and then the least over its groups, so that one slow group
  doesn't slow the rest.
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

## What it does not fix

The budget is [still missed](../docs/separate-machines.md) on that network at every rate, even at a tenth of the peak. A queue has
to stand before the client slows, so it settles at a shorter queue and never at none.

Forwarding gateways send far fewer packets, and the servers' machines were 29% busy in place of 52%. But a get took more than twice
as long through them. That was not profiled.
