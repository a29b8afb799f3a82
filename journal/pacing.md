# Pacing a busy client's batches

## Problem

The [flow controller](flow-control.md) sends a batch as soon as the last is answered, so it spends all idle CPU on smaller batches. On four cores, the wallet mix at 10,000 a second took as many cores as at 30,000.
Every batch was signed, with two to twenty writes. A signed batch costs ten signature checks, ten fsyncs, ten votes and seven checks of those, which is about 5 ms of CPU whatever it holds. With 12 groups, a gateway sent a packet for each operation even at f = 1.

Waiting fixes that only if more work comes meanwhile. If all callers are waiting for their answers, it only slows them. [The beat](beat.md) had failed on that: it compared rates before and after, and noise fooled it.

## Design

The code is `client/policy/pacing.rs`. A busy client's batches leave by a timetable on the wall clock, so that different clients' reach a member together, and share its wake-up and its commit. Clocks that differ lose only that sharing.

| | Up to three groups | Four or more |
|---|---|---|
| Lookups and later rounds leave at multiples of | 4 ms | 8 ms |
| Signed batches leave 1 ms after multiples of | 12 ms | 16 ms |

A batch of 256 operations or 64 KiB leaves at once, and so does the first after 32 ms with none.

A client is busy if over 2,000 operations a second begin beside others, or 256 are under way, and then until that has halved. It is *quiet* while no round is under way.
A *lull* is 1.5 ms of quiet, plus the queueing, in which no operation begins. It shows that nobody else is coming, so the client stops pacing for 16 ms. That doubles up to 256 ms while lulls recur, so callers that wait lose about 1% of their time.

Payments come a few hundred times a second, so most gaps between them would pass for lulls. A call that comes after 1 ms of quiet was not waiting for a result. It earns four times the wait beyond that as *credit*, up to 48 ms, which later quiet spends.
Only callers earn credit. At first any operation did, and transactions that began by a timer could have kept a closed loop paced for ever.

While a client is paced, its callers don't wake its thread. They note when they came, and it sleeps until the next batch is due. Without credit it looks eight times in a gap. After a reply it rests for 0.4 ms, so that the other members' come in one turn.

A paced client also sends its lookups and prepares to only the best 2f+1 members, unless a second round would cost a long trip. See [rows](rows.md#each-change).

## Busy keys

A key gets one write in each signed batch at most, and two clients that take turns on it each get every other. An update that has just missed its key's call waits for that call, and then for its own: up to four gaps.
So a paced client runs a busy key's functions only as the batch is signed, and all the updates that have come by then join the write.

- An update that joins after the prepare answers only once a write is chosen, even if it changes nothing. The parent may no longer have been current when it came.
- None joins a call of blind puts, since a rival's put may absorb that call only if it began after all of them.

In the trial of the wallet mix below, a swap's p99 fell from 33.8 to 29.6 ms, and a put's from 30.7 to 29.2. The hottest keys stayed at 45 ms, probably since the trial's puts are blind. A gateway's are not.

## The timetable

These are trials in virtual time, with two clients and no liars. The first has 20 keys, 4,000 calls a second and a round trip of 20 ms.

| | Requests a call | Bytes | Gets that took another round |
|---|---|---|---|
| No pacing | 5.07 | 4,389 | 0.05% |
| Lookups and signed batches at the same instants | 6.21 | 10,270 | 5.2% |
| The same, and those lookups wait for no commit | 3.91 | 5,698 | 2.2% |
| **Signed batches 1 ms later** | 2.80 | 3,220 | 0.00% |

**A shared timetable makes races likelier, unless it keeps reads and writes apart.** A lookup that arrives with another client's batch finds it committed on some members and not on others.

Once members gathered their commits, the same instants were tried again, since that spares each member a packet in four. With no distance, gets were split no more often, and a write's median rose by 2.6 ms. At 20 ms, 1.6% of gets took another round, against 0.16%.
Two real clusters side by side showed no gain in CPU, though on cores so crowded that they could not have shown 5%. The lag stays.

The second has the wallet mix on 20,000 keys, at 17,000 calls a second and no distance. Pacing took its requests a call from 6.03 to 0.85, its bytes from 7,153 to 2,448, and its signatures checked from 0.75 to 0.09. A get's p99 rose from 0.6 to 3.9 ms.

Gaps that doubled with the members' queueing were dropped. On a crowded machine they reached 48 ms, and a payment's median rose to 393 ms. The flow controller's window already slows a client whose members queue.

## What it gains and costs

Release builds of 0.4.1 and of the first timetable ran alternately on a quiet machine, three times each. The new build also had commit gathering and other work, so these are not pacing's alone.

| At a third of 0.4.1's saturation | A CPU-second | p50 of writes, ms | p99 |
|---|---|---|---|
| Wallet mix | 2,618 to 5,089 | 12 to 27 | 42 to 48 |
| Payments | 115 to 275 | 15 to 40 | 32 to 94 |

A payment has two signed rounds, and a busy merchant's waits for the attempt before it too. So its p99 gained twice the 30 ms that it was allowed. A signed gap of 8 ms should take a third off that, for half as many commits again. That was not measured.

**Callers that wait for their answers lose throughput if CPU is plentiful.** These trials have two clients, the wallet mix on 5,000 keys, and a round trip of 1 ms. One caller loses nothing.

| Callers | Calls a second, 0.4.1 and now | Signatures checked for each | A put's p99, ms |
|---|---|---|---|
| 16 | 5,668; 5,580 | 0.88; 0.84 | 6.9; 9.7 |
| 64 | 20,561; 18,703 | 0.47; 0.37 | 6.7; 14.8 |
| 200 | 56,864; 44,615 | 0.20; 0.11 | 7.6; 22 |
| 600 | 142,376; 107,777 | 0.12; 0.03 | 9.2; 30.5 |

With so many, some round is nearly always under way, so lulls are rare.

**Votes were left behind too often.** A client that may be about to exit sends its last batches' votes to the members. It did so whenever it had no job, which is also true between a transaction's rounds.
While attempts waited for the timetable they moved in step, and under light payments one replica got up to 165 such packets a second, among about 400 wake-ups.

It now does so only when no caller is left, which the executor tells it through `Host::has_callers`. Tidying and the client's own jobs are no callers. The answer of the last task waits for the executor's next run, so the votes go out before it. A delay would have lost the votes of a command that exits.

Both rules ran `payment-light` at the same time on the same cores, in a dev build that counted these packets. The table leaves out the ends of the preload and of the run, when both leave votes.

| Run | No job | No caller |
|---|---|---|
| 8 s | 0 | 0 |
| 8 s | 2,280, in two bursts | 0 |
| 12 s | 9 | 0 |

So most of the 165 a second had gone with the timetable, and one idle instant could still send two seconds' votes. The machine was busy, with medians of 48 to 77 ms, which makes such instants rarer. No gain in CPU could be told from the noise.
The cost is one more turn of the driver for a lone transaction, which was not measured. A process that exits while another of its callers still waits leaves no votes, even if that caller waits only for a timer.

The test is `a_transaction_leaves_its_votes_behind_just_before_its_answer_and_no_sooner`. It fails under the old rule, and also if the last answer is not held. The new schedules found [a stall in narrow prepares](bugs/narrow-prepare-waits-for-a-liar.md).

## The sweeps

After the last change, 2,500 new seeds passed, and 999 of 1,000 with eras. In seed 313757, two keys' prepares filled different members' queues, which is a known stall.

## The first design: token buckets

Each group had two buckets of four tokens. One token came with 4 ms times the root of the number of groups, or with 384 operations. A token to sign came with 14.5 ms, or 256 writes. Both times grew with queueing. It is in `experiments/tuning-after-0.4.0.patch`, and the two patches named below apply on top of that.
It was replaced because each client kept its own time, so that two gateways cost each member two commits where one would do. The rest of this entry was measured with it.

### What was tried

These are single runs of 2 s on four cores of a machine that was also building. The same build varied by a tenth with no liars, and by a third with them, so these have none. The last column has one gateway, f = 1 and 12,000 operations a second. The stores were in memory, so no fsync is counted.

| Operations a CPU-second | 1,000 callers | 64 callers | 10,000 a second | 12 groups |
|---|---|---|---|---|
| No pacing | 8,290 to 9,590 | 2,870 to 3,050 | 2,960 to 3,050 | 3,490 to 3,590 |
| A token for half of the last 32 ms's peak of operations under way | 9,620 | 3,730 | 2,950 | |
| The same, with the peak of 2 s | 9,880 | 4,200 | 3,570 | 4,400 |
| A token for their mean number | 9,600 to 11,900 | 3,450 to 4,460 | 3,030 to 3,090 | 3,460 to 3,570 |
| **Fixed prices, and breaks** | 10,900 | 3,990 | 4,140 | 4,250 |
| The same, taking in replies every 0.4 ms | 10,200 | 4,540 | 4,260 | 4,510 |

The constants were adjusted a little after these runs.

- **Counting callers** was the first idea: once half of them wait, the batch leaves. The long peak gained only by accident. A gateway's sweep reads 256 keys each second, which passed for 256 callers, and would have slowed eight real ones for good.
- **The mean** is safe from bursts, and can't pace at all. By Little's law, as many operations begin in one latency as are under way, so it gives a token in each round trip. It is kept as `experiments/pacing-by-population.patch`, since in trials it let 64 waiting callers do 28% more, by keeping them together.
- **Taking in replies together** took the gateway from 78 to 69 µs an operation with 12 groups. With one it changed nothing, so it is off there.
- **Gaps grow with queueing,** since on full cores a round already takes 10 ms. That was not measured by itself.
- **Preparing writes only in the batch before the signed one** should have spared the other batches a lookup. Beside the chosen design, on two cores each and then swapped, it was level at 6,000 a second, 1 to 3% worse with pipelines, and 7 to 9% worse with 500 callers. Hot keys' puts were a sixth quicker. It is `experiments/prepares-in-step.patch`.
- **One threshold** let pacing come and go near 3,000 a second, and each time refilled the buckets. With two, and one token to start with, the servers took 162 to 174 µs an operation at 3,500 a second, in place of 178 to 185.
- **A longer lull under queueing** was built on a wrong count of packets, which seemed to show breaks under an open loop. The tool that counted them had itself taken most of a second. The change showed no gain, and was dropped.

### What it costs

Each cell is the p50 and p99 in ms of a get, and then of a put, in one run of the wallet mix. The runs with liars compare builds that differ in other work too.

| Load | Without | With |
|---|---|---|
| 5 ms away, three liars, one caller | 5.9, 10; 13, 17 | 5.9, 9.2; 13, 17 |
| The same at 500 a second | 7.9, 20; 17, 72 | 7.8, 21; 16, 34 |
| The same at 6,000 a second | 12, 32; 22, 43 | 9.9, 20; 25, 41 |
| Loopback, 10,000 a second | 7.4, 21; 11, 30 | 3.8, 9.2; 14, 35 |
| Loopback, 4,096 pipelined | 49, 229; 89, 176 | 36, 154; 125, 211 |

These cores were full without pacing, which is why gets gain. **With cores to spare, a busy client's get waits up to one gap longer, and its put up to one of each kind.** A lone caller that shares a busy client waits so too.
Eight callers of gets made a tenth fewer in one run, and 256 callers on one counter 12 to 15% fewer in two. Transfers from 16 callers were level.

### What was left

- **1,000 unpipelined connections** make about 11,000 operations a CPU-second here, with no liars, against a target of 17,000. Of those 92 µs, the load generator takes 14, the gateways 44 and the servers 35.
- **Twelve groups cost 2.0 to 2.4 times as much as one**, in a closed loop with 1,024 operations in flight for each group, at f = 1: 22,500 to 27,200 a CPU-second, against 53,700. The target is 1.5. All 48 replicas shared four cores, so each group had a sixteenth of the one group's rate. The same rate for each needs more machines.
- **Packets.** With 12 groups at 12,000 a second, a gateway sends 5,400 packets with data a second, in place of 9,400 to 11,800. It also sends 3,700 bare acknowledgements, probably since an answer and a vote come as two packets. Holding each answer for its vote might halve all packets, and would add an fsync to every get. That was not tried.
