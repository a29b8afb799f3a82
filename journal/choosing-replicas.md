# Distance, and liars that cost time

The timers and the choice of seven that this entry describes were later replaced by [one flow controller](flow-control.md).

The p99 budget was missed at 2, 20 and 65 ms with only 20,000 operations a second, and some attacks cost far more than 15%.
Times below are in ms, for get, put and swap, with hot keys apart. **Real** figures are single runs of `bench/distance` or
`bench/attacks`, 2 to 5 s long, on one 32-core virtual machine. **Trial** figures are from `quorate-lab trial`, one seed and
3 to 5 virtual seconds; its p99 for gets on loopback varies from 1.1 to 2.2 between like runs.

## Where the milliseconds went

Real, with three `mixed` liars. Each row includes those above it, and other work on the store went on between them.

| Change | 2 ms: p50 | 2 ms: p99 | 20 ms: p99 | 65 ms: p99 |
|---|---|---|---|---|
| Budget | | 7, 14, 21 | 25, 50, 75 | 70, 140, 210 |
| At first | 4.9, 11, 17 | 7.4, 15, 26 | 26, 52, 84 | 105, 163, 326 |
| The relay uses a timerfd | 3.0, 7.2, 11 | 8.0, 13, 18 | 26, 50, 74 | 72, 140, 216 |
| Ask all from afar | 3.3, 8.0, 13 | 9.1, 16, 22 | 27, 49, 88 | 74, 142, 223 |
| Held reads, and a thread for each relay | 3.0, 7.2, 12 | 6.6, 10, 18 | | |
| No transparent huge pages | 3.1, 7.4, 12 | 4.4, 8.8, 15 | 23, 45, 85 | |
| The marks below | 2.7, 6.5, 10 | 3.5, 7.8, 12 | 24, 49, 79 | 68, 137, 213 |
| The same build, with default settings | 2.7, 6.6, 10 | 5.8, 39, 49 | 23, 45, 73 | 72, 141, 217 |

The two rows before the last had `MIMALLOC_ALLOW_THP=0` for every process, which is [not the servers' default](versus-etcd.md). With providers
2, 20, 40 and 65 ms away, the last build had a p99 of 67, 134 and 207, and by default 67, 134 and 202. The 39 ms for puts was not
explained; gets were spared, which suggests the shared disk.

- **The relay was the first fault.** Tokio's timer rounds up to a millisecond, which added 2 to 3 ms to each round trip. What is
  left, the relay's two hops and the store's own work together, is about 1 ms at p50.
- **Asking all did nothing for `mixed`**, whose liars are caught early and then not asked. The guess that hedges made that
  tail was wrong. It was about 5 ms over p50 at every distance, which should have pointed to a stall. A fresh huge page takes
  that long to fault on this machine.
- Swaps miss by 3 to 7 ms at 65 ms, and in one run of two at 20. The likely cause, not isolated, is that over one in a hundred waits for
  another swap of its key.

## What asking all is for

Trial, at 10,000 a second. "Four sites" has providers 2, 20, 40 and 65 ms away, and a client at each.

| p99 | Before | After |
|---|---|---|
| 65 ms, `mixed` | 87, 153, 262 | 66, 135, 204 |
| 65 ms, `flapping` | **Over 1% failed**, 3,146, 3,277 | 67, 135, 205 |
| 65 ms, `betrayal` | 717, 533, 322 | 68, 135, 203 |
| Four sites, `flapping` | 725, 791, 204 | 68, 135, 203 |
| Four sites, `betrayal` | 651, 692, 202 | 67, 134, 202 |
| Requests for each operation, 65 ms, no liars | 8.5 | 11.2 |

A late answer used to raise a member's latency to twice the wait. That raised the hedge, so the next wait was longer, until
honest members ranked below silent ones. A hedge also waited "as long again" as the first answers took, which from afar is a
whole round trip. A real run of `flapping` at 20 ms did not show the collapse: its get p99 was 30 before and after.

Asking f+1 members for the value was weighed and not built. It would multiply cold disk reads by four, and demoting a member that
withholds the value gave the same p99.

## Reads that race a write

Replicas get a write at nearly one time and commit it at different ones. A read in between finds them split. So a replica can
hold the read until that commit. To the client that is a slow request, so no safety rule changes.

| Second rounds; p99 of gets on other keys, on hot keys | Answer at once | Hold |
|---|---|---|
| Trial, 20 ms | 0.53%; 21, 41 | 0.04%; 21, 22 |
| Trial, loopback, 20,000 a second | 4.0%; 2.1, 2.1 | 0.7%; 2.3, 3.5 |
| Trial, loopback, 100,000 a second | 13.5%; 2.2, 3.0 | 6.4%; 3.4, 6.7 |
| Real, loopback, 8 cores saturated | 10.8%; 14, 16. 35,800 per CPU-second | 8.2%; 15, 20. 33,200 per CPU-second |

It was expected to save CPU under load, and did not: the hottest keys are written more often than replicas commit, and stay
split. So a client asks for it only from afar. `far_us = 0` turns it on, with asking all, for a lightly loaded loopback. It does not
help when reader and writer are at different sites: there 13% of all reads, nearly all of hot keys, take two rounds.

## Marks

A fault used to add 5 ms to a member's score, and one honest stall could outweigh a liar that was always 50 ms late. The score
now follows the share of reads spoiled. Each step was forced by a trial:

| Version | What broke it |
|---|---|
| A share of the member's own requests | An honest member with one bad moment was never asked again, so its share never fell. `slow-spells` had a get p99 of 20 |
| Retime a member only if its fastest answer could win | Some had been timed only during a preload. `slow` had a get p50 of 50 |
| A share of the group's requests, less the fourth-highest count | Liars were allowed as many faults as a busy honest member had, even while idle. `stutter` had a get p99 of 3.7 |
| Less the fourth-highest *rate* | Chosen. `stutter` has 3.0 over 3 s and 2.0 over 12 s, against 1.2 to 1.5 with no liars |

Reading the policy as an attacker found more faults that nothing marked: a true fingerprint in place of the value
(`withheld-values`), lateness short of a hedge (`sometimes-slow`), and answers made void by a new standing.

The first version also took an overloaded group's shortest round trip for distance, and gave up early on its slower members. With
10,000 clients, second rounds rose from 44% of reads to 77%. Both now apply only when queueing is small beside the distance,
and it was then 50%, on a busy machine.

Any lie used to keep a member's votes out of certificates, so puts waited for the slowest of seven disks under `forged-values`
(trial put p99 6.0, against 4.2 with no liars). Only a false vote does now (3.8).

## What attacks still cost

Real, as ratios to the same script's run with no liars, with huge pages off. Each cell has two 2 s runs: one before the last
two changes to the marks, and one after. With no liars those gave 397,000 and 337,000 operations a second, and a get p99 of 1.9 and
2.5 ms, so a ratio can be off by a fifth.

| Three liars | Throughput | Get p99 | Put p99 |
|---|---|---|---|
| `slow` | 0.67; 0.83 | 1.38; **2.2** | 0.79; 1.43 |
| `silent` | -; 0.75 | -; 1.65 | -; 1.16 |
| `bad-signatures` | 0.75; 0.81 | 0.96; 1.18 | 0.77; 0.99 |
| `forged-values` | 0.84; 1.05 | 1.20; 0.75 | 0.67; 0.77 |
| `withheld-values` | 0.87; - | 0.96; - | 0.62; - |
| `stutter` | 0.83; 1.08 | 2.28; 1.48 | 0.88; 0.97 |

The target of 0.85 and 1.5 is missed. The first three attacks all come to the same thing, which is that seven replicas do the
work of ten. The servers used 10 to 12 cores, so their loops were probably the limit, and each of the seven then serves every read
where it served 70%. In a trial `slow` drew 1% more requests than no liars, and no more signature checks, but twice the second
rounds: with no spare answers, one replica that has yet to commit a write forces a write-back.

## On the final build

[The figures](figures-of-0.1.0.md#attacks) miss only for `lagging`. One other run of the same data path, on a second machine, had five attacks
under 0.85 besides: `false-refusals` 0.76, `slow` 0.78, `bad-signatures` 0.79, `forged-values` 0.81 and `false-outbid` 0.83, with `lagging` at 0.78.
Its worst p99 ratio was 1.53, for `sometimes-slow`, where a second run with no liars gave 1.34. Only `lagging` has missed in every run. With it, seven replicas
probably do the work of ten and repair the other three as well, which was not profiled.

## Hedges under a queue

One saturated group, on uniform keys and with no liars, gave 25% of reads a second round, against 4% in `2b38dd2`. All were hedges. A late
answer had once raised the member's latency, and so the next hedge's delay. Ranking by spoiled reads had removed that feedback. Under a queue,
answers spread as widely as the queue is long, so the hedge now also waits a multiple of the group's queueing, for 200 ms at most.

| Multiple | 0 | 3 | **8** |
|---|---|---|---|
| Reads with a second round | 25% | 10% | 5% |

With three liars and 8,192 in flight, four alternating runs had 14 to 17% before and 0.1 to 0.6% after, with the other changes in
[the cost of an operation](versus-etcd.md#a-last-round).

## Whom to ask for the value

Any of the seven can send it. Each key now prefers one, whatever the ranking, so a member's cache needs only a share of the values. The first version
took the preference from the id's bits, "since ids are hashes". But the first twelve are the slot, and a scan reads a slot at a time: in the worst slot
one member got over 99% of the values. Its test had used random ids. A reader found it, and it is now a hash of the id and the place.

## During a change

A client now dials a slot's future owners while they copy. That was not measured by itself, and did not make the tail flat. In one run
of `bench/live-change` at 20,000 a second, a get's p99 rose from 1.8 to 5.1 while a server was replaced, and from 1.2 to 7.1 while a
group was added.

## What clients spend

Trial, five gets to one put on Zipf keys, 2,048 in flight: 6.2 to 7.7 requests, 1,600 to 1,900 bytes and 0.02 signature checks
for each operation. With three `mixed` liars the counts were no higher than with none. So the CPU that liars cost is probably not in what
clients ask. At 10,000 a second, batches are small and an operation takes 0.8 signature checks, which is most of a client's
work there.
