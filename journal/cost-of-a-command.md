# What a command costs the thread that serves its connection

All figures are from four cores of a machine whose load average was 80 to 200, with builds that have no LTO. Two builds ran at once on the same cores, at f = 1. Misses of the cache cost about twice what they do on a quiet machine, so trust only ratios.

## Where it went

With 1,000 unpipelined connections of the wallet's mix, the serving threads took 30 µs of the gateway's 50: 14 in the kernel and 16 outside it. A call made 2.7 system calls and 0.15 context switches, so neither had much to give.
The profile was flat, but in a telling way. Each function that was the first to touch some line of memory had 0.3 to 0.5 µs, however short it was. A connection has two turns for a call, and by the code each read some thirty allocations, one after the other.

Two suspects were innocent. The poll for closes and its lock come once for each read that holds a write, and took under 0.5% of the gateway under pipelined `SET`s. A write's place in the line took about as much.

## Changes

| Change | Gain by itself |
|---|---|
| [One ring](one-ring.md) in place of four queues | None that could be measured |
| One queue to the client for each thread, which is the *hub*. A turn polls no token and no timer that is not due, and begins by prefetching its connection | Together, the time outside the kernel fell from 1.09 to 0.84 of the time inside it, which is 3.6 µs of 50. Pipelined gets and `SET`s did not change |
| [One thread until it is full](threads-by-need.md) | Not measured apart |
| Naps | See below |

A hub's task yields once before it hands over reads. Tokio runs a task that was just woken next, so it would otherwise take them one by one. Writes go at once, since another thread's later write must follow them.

One last run had f = 3 and three liars. These are the serving threads' µs a call outside the kernel and inside it, before all of these changes and after. The library's queue and the allocator changed meanwhile too.

| Load | Before | After |
|---|---|---|
| The wallet on 1,000 connections | 24.8 and 18.3 | 17.1 and 19.0 |
| Pipelined gets | 3.1 and 0.4 | 3.2 and 0.4 |
| Pipelined `SET`s. The first build failed many, so its figure is too high | 13.5 and 2.5 | 6.3 and 0.8 |

## Naps

While the client paces its batches, they leave on the milliseconds of the wall clock. So a thread that starts over 3,000 operations a second looks at its sockets only just before each. A result wakes it at once.

| Gets a second, at random times | Sleeps a call, without and with | The thread's µs a call | Median, ms |
|---|---|---|---|
| 4,000 | 0.94 to 0.99, and 0.30 | 38 to 42, and 39 to 42 | 3.1 to 3.8, and 3.9 to 4.0 |
| 10,000 | 0.68 to 0.71, and 0.10 | 30 to 32, and 27 to 29 | 3.9, and 4.5 to 5.7 |

Those are two runs each. The cores were never idle, which is when a wake-up costs the least, so a gateway with cores of its own should gain more. Closed loops of 16 to 256 callers showed no difference.
Nor does `bench/main-job`, whose open loop sends on a timer of 1 ms and so comes in bursts already. The first version napped at any rate, and at 760 payments a second only added wake-ups.

## What was not done

| Idea | Why |
|---|---|
| An event loop of its own, with connections in a slab | It would spare about five lines a turn, which are tokio's task and readiness, and could prefetch the next connection. The estimate is 1 to 2 µs |
| `io_uring` | Entering the kernel and finding the descriptor are under a tenth of the kernel's part. The rest is TCP on cold sockets |
| `SCHED_BATCH`, so that the client's thread can wake many callers before one preempts it | On crowded cores, two runs of payments took 7% and 10% less in the gateway. On quiet ones, a gateway with it and one without, in the same cluster, were within 1% under the wallet |
| Counting commands for the metrics in runs | 2% of this thread under pipelined gets |

## What stands between this and the floor

The kernel takes more than half of the thread, and is the floor. Outside it, what remains is still the first touch of each allocation: the task, its watch, its socket's readiness, the input's header and its seat at the hub.
A pipelined get takes this thread about 2 µs. A third of that is the library's queue and the key's id, and a tenth is copies into rings that have left the cache.
A payment takes it 137 µs of 2,150, and the thread of the links 94. Their largest line is context switches, at 10% and 16%.

On quiet cores, the unpipelined wallet takes a gateway 37 µs, against a target of 20. These are the parts of one profiled run, which took 43.

| µs a call | In the kernel | Outside it |
|---|---|---|
| The serving threads | 14 | 11 |
| The client's thread | 3.8 | 13.5 |

The kernel alone takes nearly all of the target, and no idea above would save more than 2 µs.
