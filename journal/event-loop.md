# The event loop

## Problem

At f = 3 one read is at least seven requests and seven replies, each a few dozen bytes. The work in a request is a hash
table lookup, so the packet around it is most of its cost. An echo server that does no work at all spends about 32 µs
of CPU on a request when it is woken for each one, and 12 µs at 80,000 a second. Almost all of that is the wake-up and
the two system calls.

## Design

- **One thread, no async runtime.** The state machines are single-threaded, and a task per connection would add a
  channel and a wake-up to each frame. This was reasoned, and no tokio version was built to compare.
- **One write per connection per turn.** Frames gather in a pooled buffer, and are encrypted and written together. Only
  connections with input or output are visited.
- **One read per wake-up.** Sockets are edge-triggered, and a short read is taken to mean "drained". The peer's
  hang-up is remembered from the event, since no later event would announce it.
- **A timerfd for timeouts**, since `epoll_wait` counts in milliseconds. It is set only when the deadline moves earlier,
  so a busy loop rarely sets it. This ties the crate to Linux.
- **A count of requests per turn, not only of bytes.** A 30-byte read can ask for 1 MiB, so one 256 KiB socket read
  could ask for gigabytes. Taking 128 requests a turn, and none while 2 MiB of replies wait, bounds that at about 130 MiB
  for a session. Only the accepting side pauses, or both ends could wait for each other.
- **1,024 requests a turn in all**, since the state machine builds its replies before the transport can count them.
- **Strangers are dropped first.** The first design had only a short first frame and a cap on all buffers, on the guess
  that a replica ends every session whose `Hello` has no valid credential. A test showed otherwise: an unknown key is
  kept for 10 s, since it may be a server that is joining. Strangers could then have filled the buffers, and had real
  clients dropped. The driver now marks known sessions as trusted.

## Pacing

Under load the loop sleeps, so that its turns are an interval apart and each has several packets to serve. Measured with
`cargo run --release -p quorate-net --example echo -- CALLERS PER_SECOND PACING_US 0`, on loopback, on a 32-core AMD EPYC
virtual machine that was also compiling. On loopback a sender also pays for its receiver's TCP work. Each cell has three
runs.

Eight callers, 80,000 requests a second in all, at random times:

| Interval | Server CPU a request, µs | p50, µs | p99, µs |
|---|---|---|---|
| Off | 11.4, 11.9, 11.8 | 120, 116, 106 | 536, 322, 267 |
| 250 µs | 8.3, 8.4, 8.1 | 279, 284, 259 | 704, 640, 562 |
| 500 µs | 6.3, 6.3, 5.4 | 401, 412, 382 | 743, 909, 702 |

250 µs saves 29% for about 160 µs of latency, and 500 µs saves half. The default is the smaller, because a client paces
too and a compare-and-swap has three rounds. `pacing_interval_us` changes it. These figures are from the first pacer,
described next. A repeat with the final one was too noisy to use: the machine's load had doubled, and unpaced CPU ranged
from 6.1 to 12.0 µs.

**What failed.** The first pacer began whenever four operations arrived per interval, some of them together. Four callers
that each wait for their answer pass that test, and pacing then only slows them: they fell from 48,028, 55,124 and 54,382
requests a second to 30,475, 33,748 and 30,846. The pacer now treats its first 16 intervals as a trial. If the rate falls
by 30% and batches stay under eight, it rests for 1,024 intervals. The same callers then made 51,553, 45,006 and 46,141 a
second, against 49,749, 44,610 and 47,779 unpaced. A larger closed loop is still paced, and trades throughput for CPU.

A replica now counts each session's burst as one operation. A pause gathers packets, and one session's are gathered already
(see the [beat](beat.md)).

## Idle sessions

An idle connection keeps no buffer of ours, only rustls's state. Both ends of 8,000 idle sessions took 136,544 KiB, or
8.5 KiB an end. With them open, a request cost 7.6 µs at 250 µs pacing, no more than without. A run with 10,000 did not
fit: both ends were in one process, whose limit was 20,000 descriptors.

## The marker

The marker is rewritten after each commit with one `pwrite` and no `fsync`, since it needs to outlive only the process.
If the runtime directory is on a disk, a snapshot could roll the marker back together with the store, and an old store
would look proven. So the file also holds a hash of the kernel's boot id, and another boot's marker counts as none.
Restoring both directories within one boot, or a virtual machine with its memory, still defeats it, and that replica then
counts among the f liars.

## Stale timers

The timer was set only when the deadline moved earlier, so a deadline that was put off still woke the loop. Those were 38 of about 1,100 wake-ups of a replica under a light wallet, and a wake-up with cold caches costs far more than setting the timer.
It is now set again once it is both early and within 20 ms. The gain was not measured apart. Leaving peers' sockets and lazy timers for a client's next packet was estimated at 2 to 4% of a light load, and was not built, since it would slow repair.
