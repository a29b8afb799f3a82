# Lookups, and one flow controller

## Problem

Timers decided what a client sent: a beat, a slowdown of the beat, a linger, a pacer in each client and each replica, and a grid of the wall
clock. Each had been added to mend the last ([batching](batching-and-hedging.md), [the beat](beat.md), [standing queues](standing-queues.md)), and all were tuned on
loopback. On separate machines, 64 clients made a get three times slower than a model of the same traffic. Nothing bounded the work that had
begun, so at a few times capacity every put was probed, signed and then timed out: goodput fell to zero, and the writes ended as unknown.

Every get also had a round, a table of sightings and seven requests of its own, although nearly all gets find the members agreed.

## Design

- **A lookup** is a column of ids, answered by a column of fingerprints. Agreeing columns settle a key with no state of its own. The rule is
  `client/columns.rs`, which has no clock. Any other key leaves with the answers so far, recast as the replies that it would have got alone. So the
  old read and probe rules are unchanged, and are still the only code that handles disagreement.
- **One controller for each group** has a window of batches and two limits on begun operations. [The manual](../crates/quorate-engine/README.md#flow-control) has its rules.
  They come from a model that had run on separate machines with liars and disks, but with no cryptography, swaps or cold reads.
- The beat, the slowdown, the linger, both pacers and the grid are deleted, with five settings. The last commit that has them is `d0e6f8a`.

## Where it differs from the model, and why

| The model | Here | Why |
|---|---|---|
| The fastest member sends every value | The best 2f+1 share them, by rendezvous hash | One member would do all the reading, and its cache would need every popular value |
| The window moves by one, up to 16 | It halves or doubles, up to 32 | At 65 ms, a step a round trip takes a second to open, and 16 leaves batches 4 ms apart |
| A target of 250 ms of queueing | A sixteenth of the timeout, from 50 to 100 ms | [Slow members fall less far behind](flow-on-separate-machines.md#a-shorter-target). An update queues six times, and the gateway's timeout is 1.5 s |
| Work that has waited a second is refused | It waits for its deadline. The second applies only after a refusal | A burst that fits its deadline should see no error |
| A batch of stores is always answered at once | Only if more than eight writes have begun | A few writers paid for ten more requests and replies in each round |
| A batch is full at 1,024 operations | Or at 64 KiB of writes | See below |
| At most *window* batches are unanswered | Twice the window, less one | See below |
| A batch leaves whenever none is unanswered | A client of many groups [paces](many-groups.md#pacing) its small batches | A window of one keeps the servers' queues full |
| Take the first 2f+1 answers | Wait a slack for the rest if those disagree | With three liars, the first seven seldom agree |

## What failed

- **A slack of four times the queueing.** In the trial where replicas wait for their cores, 8.5% of reads took a second round, because members' queues differ by several
  times the usual one. Eight times passes that trial's test.
- **One estimate of how long any operation needs**, the update's. It refused part of a burst that would have fitted. Each kind now has its own.
- **Raising a limit only when a batch is answered.** With disks stalled, 1,024 puts filled the limit on operations. No batch could leave, so the limit never rose, and
  no get began until those puts ended. The controller's unit test missed it because it sent a batch in every round trip, whatever the room. Now one read may always
  be under way, and its answer raises the limit. `tests/hostile/lookups.rs` had 0 of 200 gets end within 100 ms before, and has all of them now.
- **Loosening two trial tests.** The first version failed their bounds, and they were moved, on the guess that the new design could not meet them. An independent review
  objected, and found that the looser bound on p95 hid a p99 of 88 ms for a get from 65 ms away. The guess was wrong. The next two items were the causes, and the old bounds are back, with one on p99.
- **A window that bounds the unanswered batches exactly.** When it halved from 32, nothing could leave until 16 had been answered, which is half a round trip. The
  model moves its window by one, and never saw this. Allowing twice the window took p99 with flapping liars from 87.6 to 70.7 ms for gets, and from 171 to 138 for puts.
- **An empty lookup beside every batch that had no other.** Sending none while up to eight writes have begun took requests an operation from 10.9 to 10.1, and from 12.0 to 10.6 with slow liars.
  Sending none beside a few reads of hot keys took them to 10.0 and 10.3.
- **Batches of 1,024 puts.** One client with 2,048 in flight saved 59,000 to 65,000 a second, where the release saved 73,000 to 81,000 at the same cost in CPU. The client signed while
  the replicas idled, and then the reverse. Two noisy passes gave 70,600 and 39,100 with no bound in bytes, 90,800 and 37,200 at 256 KiB, and 83,500 and 51,200 at 64 KiB. For
  16 KiB and 1 MiB values the disk's noise hid any difference.

## Figures

Trials in virtual time, with three liars. Their counts are exact, and their times are a model's.

| Trial | Before | After |
|---|---|---|
| 65 ms away, 2,000 a second: a get's p50 and p99, ms | 65.5, 65.5 | 67.1, 69.1 |
| The same, with flapping liars | 65.5, 66.6 | 67.1, 70.7 |
| The same: requests an operation | 12.8 | 7.6 |
| Nearby, 3,000 a second: a get's p99, ms | 1.1 | 0.5 |
| The same, with slow liars | 2.4 | 2.9 |
| The same, with no liars: requests an operation | 10.2 | 10.0 |

So a distant client pays about 2 ms at the median for sending fewer packets.

The first version had one run of `bench/cpu` each way, on a machine that other work kept busy, so differences under a fifth mean nothing. The lookups and the controller
landed together, and **their gains were not measured apart**.

| Operations per CPU-second | Before | After |
|---|---|---|
| Gets | 58,900 | 70,500 |
| Puts | 14,400 | 13,400 |
| A get and a swap | 4,800 | 4,800 |
| Five gets to one put, Zipf | 29,800 | 33,300 |
| The same through gateways, uniform | 24,900 | 27,200 |

A get then cost 13.8 µs: 5.5 in the client and 8.2 in the replicas. Of all that, the index took 18% and `pread` 15%, which [the store's own work](store-cpu.md) took up.
`tests/hostile/overload.rs` offers five times capacity in virtual time, and [separate machines](flow-on-separate-machines.md) has real runs.

### Against the release

Three alternating runs of `bench/cpu` on a machine that did nothing else, `2c4042e` against `8f87537`. The second also has the new store format, quotas and shares of memory, and the store's column calls.

| Operations per CPU-second | Release | Now | Ratio of medians | Goal |
|---|---|---|---|---|
| Gets | 38,868; 35,470; 30,991 | 48,835; 53,764; 53,768 | 1.52 | 2.5 |
| Puts | 12,654; 12,157; 10,907 | 12,676; 12,152; 12,981 | 1.04 | 2.3 |
| Swaps | 5,778; 5,658; 4,594 | 5,303; 5,085; 5,045 | **0.90** | 4 |
| Five gets to one put, Zipf | 31,016; 22,948; 22,009 | 24,933; 27,788; 24,513 | 1.09 | 2.4 |
| The same through gateways, uniform | 26,752; 27,036; 23,741 | 24,455; 28,947; 27,766 | 1.04 | 2.4 |
| One get at a time | 1,176; 1,089; 943 | 776; 648; 900 | **0.71** | |

Every goal is missed. A lone get's p50 is about the same (0.32 to 0.38 ms, and now 0.33 to 0.39), but it costs more CPU, since it asks ten members in place of seven. In the same runs, one client's 300 B puts
were back at the release's rate (71,000 to 83,000 a second, and now 74,000 to 84,000). 1 MiB puts had a worse p99: 169 to 216 ms, and now 213 to 259. 100 unpipelined connections did 14% more a second, on 8% fewer per CPU-second.

## Not built

- **A tighter bound on the backlog to a slow member.** Its connection is dropped at 256 MiB. Skipping its writes sooner would leave them to repair, which costs it and its peers
  more than the writes do, so it would fall further behind. Large lookups already pass it over.
- **Bulk jobs under the controller's own limits.** They keep their own window, which aims for a few milliseconds of queueing and has a floor, so they yield and are not starved.
  Repair has a share of each replica's time. Neither was measured again.
- **A share of the library's budget of bytes for each group.** A stalled group can't take all of a client's places, but with large values it can take all of its bytes.
- A bound in bytes on the values that a lookup asks for.

## The controller's rules and constants

The code is `client/policy/flow.rs`, `dispatch.rs`, `ranking.rs` and `score.rs` in `quorate-protocol`.

A client times every member's answers and votes. A member's *delay* is a moving mean, or the age of its oldest unanswered
request if that is more. Its *queueing* is that delay less the least that it has shown. The least may rise by 1 ms a second, so a route
that grows longer is learned.

A group's *round trip* and *queueing* are the (f+1)th largest of its members'. So f liars can't raise either.

### When a batch leaves

A client has one flow controller for each group. A *batch* carries new operations and the later rounds of earlier ones
together, so each member gets one packet. The first round of its gets is one [lookup](../crates/quorate-protocol/README.md).

- A batch leaves at once if none is unanswered, or if it has 1,024 operations or 64 KiB of writes. So a lone operation never waits.
- Otherwise it leaves when a round trip divided by the *window* has passed since the last, unless twice the window less one are unanswered.
- A busy client's batches also wait for their place in a timetable: see [pacing](pacing.md).
- Once a round trip, the window moves toward the round trip divided by twice the queueing, or by 2 ms if that is more. It
  stays between 1 and 32, and at most halves or doubles.
- A client that is spread over eight or more groups *paces* its small batches, those of under 128 operations. The next one waits for eight times the queueing beyond 5 ms,
  and for 300 ms at most, even if the last has been answered. This keeps many such clients from queueing behind each other. The later rounds of single keys don't wait for it.
- A batch is answered when 2f+1 members have answered its lookup, which waits for no cold value and no key's line. It
  stops counting 50 ms after it is late. A batch of later rounds alone gets an empty lookup for this, if more than eight writes have begun or a limit is full.
- A member may hold a lookup until the writes ahead of it commit. The client allows half of the queueing or an eighth of
  the distance, whichever is more, and neither counts until it exceeds 2 ms. Members allow 25 ms at most.

### How much work begins

Each group has a limit on the operations that have begun, and a second one on the writes among them. Both start at 1,024. Once a round trip, a
limit that was filled is multiplied by the target divided by the queueing, kept between 0.5 and 1.25, and its square root is
added. The target is a sixteenth of the client's timeout, between 50 and 100 ms. The limit on writes follows only the extra queueing of votes, so
a slow disk does not hold back gets. While the first limit is full, the second stays within a quarter of the writes under way, since a write costs many gets.
One get may always be under way, so the first limit can still rise when stalled writes have filled it.

A third limit counts the bytes of a group's writes. It is what the group's batches have lately carried in a quarter of the timeout, or in an eighth plus the distance if that is longer. It starts at 2 MiB, and stays
between 256 KiB and 16 MiB. Writes under 16 KiB may always have 16 KiB under way, so one large value does not hold them back. An update that gives no size counts as the usual size of such updates. A key's updates share one place, but with values of 16 KiB or more they wait again after each write.
A write of 2 KiB or more is refused as not applied if it has waited until its rounds would not end in time.

Other operations wait unsigned, oldest first. One is refused as not applied when too little of its time is left to finish it. After such a refusal, nothing
waits for over a second until that group's queue has emptied. So overload refuses the excess. Some writes that had begun can still end as unknown, [as measured](figures-of-0.2.0.md). If there are several groups, one
may fill only about nine tenths of the client's `max_in_flight` and `max_bytes_in_flight`, so a stalled group leaves room for the others.

### Whom a client asks

Every member gets every write. The best 2f+1 each send every fingerprint of a lookup, and a share of the values. The key's id picks which,
however they are ranked, so each member's page cache needs only a share of the popular values.

The other members are asked for the fingerprints too, unless the lookup has at least 256 keys. Such a lookup goes to them only if one of the
best is late, refuses, or differs on more than one key in 64. After that, every lookup goes to all members for eight times the usual wait. One
large lookup in 16 always does, so that their delays stay known.

| Part of a member's score | What it adds |
|---|---|
| Delay | As above |
| Failed values | Up to the slack, which is defined below, for each lookup in which it withheld, spoiled or delayed its values. Failing one in 50 earns all of it |
| Wasted rounds | 20 µs for each key that it cost a round. This row and the last add up to 1 s at most |
| Catching up | 250 ms, while the member says that it is behind or adopting slots |
| Proven lies | 10 s each, up to 60 s |

The lowest score is best. The handicaps fade by a sixteenth a second.

After a false vote, that member's votes are a last resort for 50 ms, and each later one doubles that, up to 30 s. So a
liar seldom spoils a batch verification.

### How long it waits

Once a quorum has answered, the others get until the best members' usual delay plus the *slack*. That is 3 ms
(`min_hedge_us`), eight times the queueing, and an eighth of the distance. So overload brings few extra requests. The client does not
wait for a member whose score is past that. A value that a member is reading from its disk gets twice the group's usual time for that as well.

A value that is late is asked of one more member, and then of all. But while a copy is arriving, as a large one does on a slow link, others are asked one at a time, until f+1 are arriving. The next is asked after 100 ms, or after a second if two copies are slow.

While the map is in its copying phase, a client dials the groups that will take over its keys.

### Trials in virtual time

A trial loads ten real replica state machines, three of them liars, from real clients, and a seed replays it. It prints one
line for each attack: latencies, then the requests, replies, bytes and signature checks that clients spend on an operation,
and the share of reads that took two rounds and more. The network, disks and processors are a rough model,
so trust the counts more than the times. `--run-queue` makes replicas wait for their cores, as on a full machine. It checks no answers; the [simulator](../crates/quorate-lab/SIMULATOR.md) does.
`bench/distance` and `bench/attacks` measure the same on real processes.
