# How long to batch, and how many replicas to ask

The timers and the choice of seven that this entry describes were later replaced by [one flow controller](flow-control.md).

All figures are single runs of 3 to 8 s, with the wallet mix, three `mixed` liars and 500,000 keys, on 32 virtual cores
that held the replicas and the clients. Latencies are p50/p99 in milliseconds. The machine is noisy: p99 varied by several
times between like runs, and only gaps in p50 and CPU are worth much.

## Batching

Four timers trade latency for CPU: the replica's pace, its commit interval, the client's pace and its linger. None
applies to a lone operation.

40 replicas, 16 client processes:

| Timers, µs | Rate | get | put | Cores |
|---|---|---|---|---|
| 250, 1000, 250, 1000 | 120,000 | 3.6/18 | 8.0/26 | 26.6 |
| 250, 2000, 1000, 2000 | 120,000 | 3.8/15 | 8.5/22 | 25.3 |
| 1000, 3000, 1000, 3000 | 120,000 | 3.3/7.8 | 9.7/15 | 23.5 |
| 250, 2000, 1000, 2000 | 240,000 | 8.3/246 | 16/297 | 25.9 |
| 500, 2500, 1000, 2000 | 240,000 | 7.5/565 | 16/590 | 26.2 |
| 1000, 3000, 1000, 3000 | 240,000 | 4.9/18 | 13/29 | 25.7 |

10 replicas:

| Timers, µs | Load | Result |
|---|---|---|
| 250, 1000, 250, 1000 | 60,000 a second from 2 processes | get 0.65/1.7, 5.9 cores |
| 250, 2000, 1000, 2000 | The same | get 1.8/2.5, 3.7 cores |
| 250, 1000, 250, 1000 | One process, 64 in flight | 55,300 a second |
| 500, 2500, 1000, 2000 | The same | 32,000 a second |

Long timers were the first choice, for their CPU. They cost a small closed-loop client 42% of its throughput, for no gain
to it. Short ones can't carry the peak. What differs is fan-out: a turn costs a packet for each peer. So the defaults are
the short timers, stretched by the number of groups at a client and of clients at a replica, up to the long ones.

Heavily loaded clients now go further, and send on a [beat](beat.md).

The peak is bound by packets and wake-ups. At a quarter of its rate the 56 processes already use 24 cores. In a profile at
180,000 a second the kernel was 37% of the replicas' event loops and 27% of the clients', and Ed25519 7% and 11%. No other
entry passed 6%, and the largest were first touches of memory.

## Asking seven, eight or ten

One group, 80,000 a second:

| Asked at first | get | Cores | Reads that took a second round |
|---|---|---|---|
| **7** | 0.74/1.7 | 6.1 | 7.8% |
| 8 | 0.88/9.2 | 7.9 | 6.0% |
| 10 | 0.78/39 | 7.1 | 3.6% |

With three liars the extra replicas *are* the liars, so asking them buys little. Seven stays, and `extra_asks` keeps the
others. That is on loopback: [from afar](choosing-replicas.md), a client asks all ten.

## Hedges that made overload worse

The first hedge asked the other three whenever a read passed its usual time. Under overload every read does, so each
brought three more requests, and often ten whole records after that. Past saturation, 47% of reads took extra rounds.

While more than f of those asked are silent, the other f can't make a quorum, so the hedge now waits for all but f, and then
as long again. Past saturation 28 to 32% still took extra rounds, on another machine of the same kind. Many of those are
keys on which replicas disagree for longer, because commits queue.

## A tail that no hedge could hide

Old proposals were dropped once a second, about 6,000 at a time from a B-tree, at all ten replicas together. They now go
with each commit. A 13 s run at 120,000 a second then had a get p99 of 8.8 ms, against 16 and 29 ms in two 3 s runs before.
Other things changed too, and a 3 s run is shorter than the proposals' life, so that cause is suspected and not proved.
