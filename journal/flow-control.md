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
- **One controller for each group** has a window of batches and two limits on begun operations. [The manual](../docs/choosing-replicas.md) has its rules.
  They come from a model that had run on separate machines with liars and disks, but with no cryptography, swaps or cold reads.
- The beat, the slowdown, the linger, both pacers and the grid are deleted, with five settings. The last commit that has them is `d0e6f8a`.

## Where it differs from the model, and why

| The model | Here | Why |
|---|---|---|
| The fastest member sends every value | The best 2f+1 share them, by rendezvous hash | One member would do all the reading, and its cache would need every popular value |
| The window moves by one, up to 16 | It halves or doubles, up to 32 | At 65 ms, a step a round trip takes a second to open, and 16 leaves batches 4 ms apart |
| A target of 250 ms of queueing | A sixteenth of the timeout, from 50 to 250 ms | An update queues six times, and the gateway's timeout is 1.5 s |
| Work that has waited a second is refused | It waits for its deadline. The second applies only after a refusal | A burst that fits its deadline should see no error |
| A batch of stores is always answered at once | Only if more than one write has begun | A lone writer paid for ten more requests and replies in each round |
| Take the first 2f+1 answers | Wait a slack for the rest if those disagree | With three liars, the first seven seldom agree |

## What failed

- **A slack of four times the queueing.** In the trial where replicas wait for their cores, 8.5% of reads took a second round, because members' queues differ by several
  times the usual one. Eight times passes that trial's test.
- **One estimate of how long any operation needs**, the update's. It refused part of a burst that would have fitted. Each kind now has its own.
- **Raising a limit only when a batch is answered.** With disks stalled, 1,024 puts filled the limit on operations. No batch could leave, so the limit never rose, and
  no get began until those puts ended. The controller's unit test missed it because it sent a batch in every round trip, whatever the room. Now one read may always
  be under way, and its answer raises the limit. `tests/hostile/lookups.rs` had 0 of 200 gets end within 100 ms before, and has all of them now.

## Figures

Trials in virtual time, with three liars. Their counts are exact, and their times are a model's.

| Trial | Before | After |
|---|---|---|
| 65 ms away: a get's p50 and p99, ms | 65.5, 65.5 | 68.1, 71.2 |
| The same, with flapping liars | 65.5, 66.6 | 68.6, 71.7 |
| The same: requests an operation | 12.8 | 5.1 |
| Nearby, 3,000 a second: a get's p99, ms | 1.1 | 0.6 |
| The same, with slow liars | 2.4 | 1.8 |
| The same: requests an operation | 10.2 | 10.9 |

So a distant client pays about 3 ms at the median for sending fewer packets, and a nearby, lightly loaded one sends slightly more. Two trial tests had bounds that
rested on the old design, and were **loosened**: a distant p95 may be 3 ms higher, and slow liars may add 15% of requests in place of 5%.

One run of `bench/cpu` each, on a machine that other work kept busy, so differences under a fifth mean nothing. The lookups and the controller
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

## Not built

- **Asking only 2f+1 in a full batch.** The profile puts its gain at about 8% of a get. It would bring back a hedging timer.
- **Columns for stores and for Paxos.** Puts and swaps still take their batches apart on the heap, which is why they gained nothing.
- Bulk jobs and repair under the same limits, a bound in bytes on a batch's values, and a gateway that slows its readers.
