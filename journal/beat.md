# A beat for requests, and a grid for commits

The timers and the choice of seven that this entry describes were later replaced by [one flow controller](flow-control.md).

## Problem

Inside the latency budget an operation cost three times what it did at saturation. At 60,000 operations a second, from two
clients to one group, the kernel counted 60,000 to 90,000 packets, 107,000 to 153,000 context switches and 6,700 to 8,000 disk
flushes a second. Each client signed a batch every millisecond, and each batch cost 17 signature checks and most of a commit
at ten replicas. A commit took about 130 µs of its disk thread alone.

Replicas also committed on their own phases, so for about a commit interval they disagreed about every record written.

All figures are single runs of 2 or 3 s, on 8 of 32 virtual cores, with three `mixed` liars, five gets to one put on Zipf
keys, and 100,000 to 500,000 keys. The host's speed moved by a third within minutes, so **compare only rows of one table**.

## Design

- From 24 operations a millisecond, a client sends new operations once a millisecond, and reads replies twice. A client of
  several groups has a beat of 2 ms, and half the threshold. Its thread sleeps between turns, so nobody pays to wake it.
- Its signed batches leave on a 3 ms grid of the wall clock.
- A busy replica lets the first millisecond of that grid pass, and then takes every client's batch in one commit. Its other
  holds end on the grid too, so a group's members show a record together.
- A replica paces by sessions served, not by operations. It used to sleep after a single client's burst, for nothing.
- A client measures its rate before it beats, and goes on comparing. If the rate falls by 5%, the callers are waiting for their
  answers, and the client goes without a beat for half a second. See [below](#callers-that-wait).

No answer depends on any of this. **The grid's gain needs wall clocks that agree to well under a millisecond**, and a one-way
delay under that too. One machine has both for free. Providers far apart won't. A client that is
off the grid still signs a third as many batches, but they may each get a commit.

## What was tried

| At 60,000 a second | Per CPU-second | Packets a second | Flushes a second | p50 ms: get, put |
|---|---|---|---|---|
| Before | 11,187 | 90,684 | 8,046 | 1.2, 3.2 |
| A beat for everything, batches included, and commits on a grid | 10,967 | 62,179 | 6,386 | 2.9, 5.7 |

That first version gained nothing. The guess had been that packets were the cost, and it removed a third of them. But there
was still a batch for each client and beat, and about as many commits. Hence the slower grid for batches:

| At 60,000 a second | Per CPU-second | Packets a second | Flushes a second | p50 ms: get, put |
|---|---|---|---|---|
| Before | 10,307 | 60,060 | 6,732 | 2.2, 5.3 |
| **Batches and commits on a 3 ms grid** | 13,048 | 39,556 | 2,524 | 2.4, 6.3 |

Those two builds also differ by work on compaction and repair. With the host calm, a later one gave:

| Offered a second | Per CPU-second | p99 ms: get, put | Budget (5, 10) |
|---|---|---|---|
| 60,000 | 16,899 | 3.1, 9.8 | Met |
| 90,000 | 22,543 | 3.3, 8.3 | Met |
| 120,000, five minutes later | 23,000 | 6.2, 12 | Missed |
| 150,000, likewise | 24,442 | 15, 73 | Missed |

With fixed timers, at 120,000 a second and near saturation:

| Beat, commit interval (ms) | Per CPU-second | Reads with a second round |
|---|---|---|
| As before | 17,392 | 26% |
| 1, 2 | 18,394 | 9.5% |
| 2, 3 | 19,325 | 6.4% |
| 2, 3, with commits off the grid | 20,308 | 7.6% |
| 3, 3 | 21,794 | 5.0% |

The first row ran straight after loading, which counts against it. On a second machine it had 10%, and the others 5 to 7%, with
one at 13%. So second rounds fall with the beat, and the grid's own share of that is within the noise. Longer beats are
cheaper still, but a get that waits 2 ms to leave has little of its 5 ms left.

The trial first lasted 16 beats, and allowed a fall of a fifth. One client with 64 callers passed it, and then sank from
43,725 operations a second to 30,817. With 256 it sank from 94,975 to 78,267. The likely cause is that callers pile up behind
the slower writes only over several commits, so the trial became 64 beats and 12%. Puts alone, from 16 and 64 callers, lost nothing.

In one more pair of runs, on a slower host, 64 callers made 31,226 without beats and 30,497 with. But **256 callers made 80,687 and
59,275**, and each operation cost 23% more. The next section explains that.

Shorter scheduler slices (300 µs, by `sched_setattr`) for the event loops, disk threads and clients made no steady difference
to CPU or p99 in six pairs of runs, and would have needed the project's only unsafe code.

## Callers that wait

A log of each 16 ms window, on a loaded host, showed the trial passing wrongly. With 256 callers a window's rate ranged from 16 to
80 operations a millisecond, and the rate "before" was one such window. Trials passed against 27, 37, 26 and 53, in a run whose mean
was 50. The guess had been callers still piled up after beats. The log showed start-up and plain noise instead. A wrong pass then
held for two seconds, and a right failure for half of one, so the client beat nearly all the time. An offered load of 40 mostly
stayed within 10% in the same log, so steadiness tells the two apart better than one comparison does.

- The rate before is now a mean of 4 windows, after one that is dropped, or of the whole rest.
- The comparison never ends. A smoothed rate 5% below starts a rest, and one 10% above starts a new measurement.
- A first pass holds for only 12 windows, and a second for 640. Without that, 256 callers passed once at start-up in two runs of two, and
  made 85,031 and 81,986 a second against 100,646 and 93,566 with no beat.
- 1,024 callers held a queue of 3 to 6 ms by themselves, which slowed the beat with no comparison at all. Slowing now begins at 8 ms,
  and then goes on as before. It also begins at once during a rest, which used to delay it by up to half a second.

These runs of 2 s, with one client and 50,000 keys, have all of that **but the second pass, which has only its unit test**:

| Callers | No beat | Beat | Windows with a beat |
|---|---|---|---|
| 64 | 40,606 and 48,797 | 41,983 and 48,129 | 10% |
| 256 | 100,646 and 93,566 | 85,031 and 81,986 (77,300 before) | 95% and 90% |
| 1,024 | 150,187 and 177,363 | 128,427 and 158,691 | 44% and 16% |

The loss at 1,024 is as large as the spread between runs, and is unsettled. Offered loads of 60,000 and 90,000 had a beat in 95% and 94% of
windows. An earlier draft made 97,522 and 106,833 with 256 callers, against 91,319 before, and 108,971 and 119,234 with `pace_us = 0`.

Doubling the rest after each failure was dropped: it kept an offered load that followed waiting callers off the beat for seconds.

On separate machines a fixed beat was too fast, and it now [slows under a queue](standing-queues.md).

## The peak is still missed

40 replicas and 16 clients on 32 cores, with the wallet mix on 500,000 keys:

| Offered a second | Build | Per CPU-second | Packets a second | p50 and p99 ms: get | put |
|---|---|---|---|---|---|
| 120,000 | Before | 4,948 | 905,780 | 3.7, 11 | 10, 21 |
| | After | 4,821 | 896,846 | 4.0, 10 | 11, 18 |
| 240,000 | Before | 9,272 | 729,639 | 7.2, 51 | 17, 78 |
| | After | 9,198 | 678,963 | 5.7, 39 | 15, 52 |

Every run took about 26 cores, with beats of up to 3 ms and commits of up to 4. Turns lengthen until the work fits, so a saving
shows as lower latency and not as idle cores. There are 640 sessions, and a client has only two operations a millisecond for
each group. In a profile of the whole machine at 120,000 a second, a packet cost about 14 µs: 8 to send, which on loopback includes
the receiver's TCP, 2 to read, and 2 to 4 in TLS and waking. Packets took about 9 cores and Ed25519 over 3. The 32 cores also do only
23 times one core's SHA-512, so each is slower when all are busy.

To fit the budget, packets would have to fall to about a third. Timers can't do that within 5 ms. Clients that each serve one
group can: see [routing](routing.md).

## A longer tail at the peak

`2b38dd2` had a get p99 of 19 to 47 ms at the peak, and the build with all of the changes above had 422 and 520. These runs followed, within
four minutes, on a million keys, 4 s each. Every one made 8,700 to 9,100 operations a CPU-second.

| Build | Liars | Get p50 ms | Get p99 ms | Errors |
|---|---|---|---|---|
| `7700f50` | Three `mixed` | 14, 22, 13 | 117, 549, failed | 0; 1,219; 9,164 |
| The same, with clients that never [slow down](standing-queues.md), run in turn with it | Three `mixed` | 14, 18, 24 | 120, 206, 602 | 0; 0; 6,058 |
| `7700f50` | None | 11, 12 | 104, 256 | 0 |
| About `bcf5d64`, before the liars' false denials were mended | Three `mixed` | 19, 18 | 877, 218 | 0 |
| `2b38dd2` | Three `mixed` | 14, 14 | 98, 78 | 0 |

The host explains a part: the old build's tail had itself doubled or tripled. The rest is a real loss, on a machine that is full. The first two
guesses, the slowdown and the liars that are now heard, were both wrong. A later look found [what makes that tail](standing-queues.md#the-wrong-queue): it is a collapse that both
builds have once the machine is full. On a faster machine, where it is not, the newer build had the shorter tail.
