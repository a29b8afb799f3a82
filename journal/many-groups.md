# Clients that use many groups

## Problem

When every client uses every key, each has little to send to each group. With 100 groups and 100 gateways that each keep 8,192 operations in flight,
direct gateways served 1.49 million a second. The release's [forwarding](routing.md) gateways served 3.61 million on the same machines. The release's
published 1.9 million had been measured before its connections were warm: its first run here gave 1.18 million.

[The figures of 0.2.0](figures-of-0.2.0.md#more-groups) have the set-up. These are single runs of `a3d0d49`, on 600 machines.

| Clients | Millions a second | Requests to replicas, an operation | Servers' CPU µs an operation, with tunnels | Get p50 and p99, ms |
|---|---|---|---|---|
| The release's forwarding gateways | 3.61 | 0.04, and 0.36 between gateways | 61 | 200, 360 |
| Direct gateways | 1.49 | 0.68 | 242 | 550, 950 |
| The library, one process a machine | 3.03 | 0.23 | 120 | 230, 570 |
| The library, each process on one group | 9.23 | 0.02 | 43 | 78, 160 |

Requests are counted as TCP segments with data. Three things add up.

- **Packets.** A request with its reply cost a server about 300 µs, whatever it held. Bare acknowledgements were 38% of all segments, because a round trip
  was longer than the kernel delays one.
- **A window of one fills the queue.** Each client sends again as soon as it is answered, so the servers are always saturated, and every round waits behind all
  the other clients' batches.
- **A pipeline's replies leave in order.** It runs at the pace of its slowest key in 100 groups, which is one that needs a second round. The faster
  operations have ended and hold places meanwhile, so a gateway's batches had 15 operations where the library's had 43.

## Pacing

Ten groups with ten gateways on each client machine put the same load on each machine, for a tenth of the cost. Each row is one run of 3 s on one cluster, and
rates rose by about a tenth as it warmed. The *pace* is the time from one batch to the next, and q is the queueing delay.

| Change | Thousands a second | Requests an operation | Get p50, p99 | Put p50, p99 |
|---|---|---|---|---|
| None | 211 | 0.56 | 360, 960 | 290, 440 |
| A pace of 2 (q − 5 ms) | 232 | 0.38 | 330, 720 | 330, 500 |
| 4 (q − 5 ms) | 247 | 0.30 | 300, 670 | 370, 570 |
| The same, smoothed | 265 | 0.27 | 280, 640 | 340, 460 |
| 8 (q − 5 ms), smoothed | 268 | 0.23 | 270, 600 | 380, 540 |
| **The same, and later rounds of single keys don't wait** | 294 | 0.24 | 250, 420 | 400, 540 |
| The same, with lookups held four times as long for votes | 290 | 0.23 | 250, 420 | 410, 560 |
| A fixed pace of 150 ms, in two variants | 249, 307 | 0.33, 0.22 | 250 to 300, 500 to 650 | 320 to 350, 400 to 480 |
| No pace, and all values from one member | 245 | 0.48 | 310, 810 | 290, 440 |
| No pace, and a slack of one queue | 242 | 0.46 | 320, 610 | 310, 490 |
| The library, without and with a pace | 370, 423 | 0.24, 0.12 | 190, 430; 160, 370 | 310, 530; 360, 570 |

On the 600 machines, commits four times as far apart gained nothing: 1.31 million a second.

The row in bold was chosen. It is limited to clients of eight or more groups. With four groups and 64 processes, such a pace left a get's median at 73 ms, and took a put's from 120 to 150 or 170.
It is also limited to small batches and small replies, since a client that causes its own queue would only leave the servers idle. That limit is reasoned, and was not measured.

Pacing could not close a gap of 2.4 times, so [forwarding](routing.md) came back, outside the protocol.

## Against the release

These ran on `6fb892c`, side by side on separate parts of one cluster of 996 machines. [The figures of 0.2.0](figures-of-0.2.0.md#more-groups) have the other columns. Each figure is one run, in
millions a second. A run in brackets was the first after its gateways started.

| Groups | The release's forwarding | Forwarding now | Direct gateways | The library, as a share of clients that keep to one group |
|---|---|---|---|---|
| 16 | (0.93), 0.95, 0.93 | (1.05), 1.19, 1.07 | (0.93), 0.94 | 78% |
| 40 | (1.31), 2.09, 2.22 | (2.55), 2.53, 2.63 | (1.53), 1.49 | 52% |
| 100 | (1.21), 3.48, 3.48 | (3.88), 4.00, 3.01 | (1.93), 1.91 | 31% |

- **The goal that direct gateways match the release's forwarding ones is missed at 100 groups**, and is level at 16. On another cluster, `a68b05c` gave 0.88 against 1.00 at 16.
  Forwarding, the fallback, is ahead at 16 and 40. At 100 its median is ahead by a tenth, but one run of three was behind. That run sent half as many packets again to replicas, and its cause was not found.
- **The goal of 60% of partitioned clients' rate is met at 16 groups, and missed at 40 and 100.** The release had 38% at 16, and 25% at 40. At 100 groups the library sent 0.22 requests an operation, against 0.03, and the servers spent 110 µs on each
  operation, against 35. The comparison uses one process a machine for all keys, and two for partitioned clients. With two, 16 groups had 61% before pacing.
  Open loops at 60% of the library's rate had no error.
- Pacing, with the other changes of those hours, took direct gateways at 100 groups from 1.49 to 1.91, and their requests from 0.68 to 0.36 an operation.
- **166 groups on all 996 machines** served 17.1 million a second to partitioned clients, and 4.8 million through forwarding gateways. One client machine had lost its network path to about 200
  others. All 3,064 errors of the forwarding run were that machine's. The partitioned run had none while it measured, and some outside that time. A first run was void, since most clients were ready only after its start time.
