# Where the time goes at full size

## The question

On forty servers at four providers, with sixteen gateways, where does the time of the brief's peak go, and what gives way first when the load grows?
One machine can't say. Its processes share cores and a disk, its packets are nearly free, and two gateways make fuller batches than sixteen. The smallest set that can is forty two-core servers and sixteen four-core gateway machines.

## Method

[bench/full-size](../bench/full-size) ran on 56 shared virtual AMD EPYC machines, 2 ms apart. There were four groups with three `mixed` liars each, TLS and fsync. The peak is 240,000 calls of the wallet mix a second at Zipf 0.99, and 2,000 payments, on 26,000 unpipelined connections in an open loop.
**The store held 20 million keys, a hundredth of the brief's,** all in memory. Two billion need several hundred of these machines for their disks alone.

The machines' packets go through tunnels that run on their own cores, so sending costs far more than on a real network. Their hosts also took up to two thirds of a machine's time, and a different machine's in each phase.
Each row is one run. Each machine checked its own callers' history and books, and no answer was wrong.

[bench/time_split.py](../bench/time_split.py) reads the kernel's counters each second, and looks twenty times a second at what each thread waits for. *Computing* is Quorate's and the callers' user time. *Sending* is their system time, which includes file writes, and the tunnels. *Disk* is idle time with a disk request open.
*Stolen* is what the host took. *Idle* threads waited for messages, or for a thread that did.

The limits come from a throwaway program that does only the TLS, hashing, sealing, signing and fsyncs of the fault-free path, in full batches and on faster cores: 20.4 µs of the replicas' time for a write, 40 µs in all for an unpipelined call, and 135 for a five-key transfer, which stands in for a payment. A get needs one round trip of 2.5 ms, a put two, and a payment three.

## Before the speed work: 09ab3499

Three figures with slashes are the median machine's, the 90th percentile and the last. The shares of time are computing, sending, disk, stolen and idle, in percent, up to the 90th percentile.

| Phase | It took | The limit | Servers' time | Gateway machines' time | Why the last were last |
|---|---|---|---|---|---|
| Write 20 million keys, with the library | 78/98/105 s | 5 s of the servers' 80 cores, or 24 s with the tunnels' measured CPU | 25, 31, 2, 9, 33 | 10, 14, 0, 14, 61 | Slower machines: the last two lost 50% and 43% to their hosts |
| Open 21,000 accounts | 3.2/4.7/5.3 s | 0.1 s, for eleven turns of 128 callers on each machine | 12, 28, 3, 14, 42 | 10, 19, 0, 13, 56 | The same two |
| A quarter of the peak | Get: p50 16 ms, p99 75. Put: 31, 180. Payment: 98, 348. No error. 37 cores | 2.5, 5 and 7.5 ms. 2.5 cores | 15, 37, 3, 11, 32 | 16, 34, 0, 12, 36 | A get's p99 was 59/100/118 ms, worst where the host took 38%. Hot puts waited for their homes: p50 116 ms |
| The peak's payments alone | p50 154 ms, and 901 to hot merchants. **8% failed.** 20 cores | 7.5 ms. 0.3 cores | 10, 23, 3, 8, 55 | 6, 13, 0, 8, 72 | More work: the busiest home's client thread ran for 86% of the time, and the mean gateway's for 20% |
| The peak's calls alone, on uniform keys | Get: p50 22/762/831 ms. **5% failed.** 50 cores | 2.5 ms. 9.6 cores | 16, 36, 3, 13, 30 | 22, 35, 0, 9, 33 | A slower machine: one server lost 66%, and the five gateways at its provider were the five slow ones |
| The peak | Get: p50 56/4,162/5,800 ms. **14% of the calls and 43% of the payments failed.** 51 cores | 2.5 ms. 9.9 cores | 17, 34, 3, 12, 34 | 26, 38, 0, 12, 24 | More work at the four homes, and three machines that lost 28 to 39% |
| Twice and three times the peak | 306,000 and 353,000 calls a second were served, and 628 and 396 payments | | 17, 31, 3, 10, 37 | 31, 41, 0, 8, 20 | The mean gateway's client thread ran or waited for a core 95% of the time |
| 40% of the peak for 100 s, with a provider cut off for 45 | 3.5% of the calls and 48% of the payments failed, as many before the cut as during it | | 13, 30, 3, 11, 41 | 20, 33, 0, 8, 39 | The same slow server, at the provider of all four homes |

"Failed" includes calls that were never sent, since all of their machine's connections were waiting. Cores are those of Quorate and its callers, without the tunnels.

### What that says

- **Machines were busy, with fixed costs.** The replicas took 20 cores at a quarter of the peak, and 23 at all of it. A gateway's client thread ran for 57% and 64% of the time. One gateway's signed batches held 1.5 writes, and 7. So at this size the cost is in batches, packets and wake-ups, and the cure is fewer of them.
  The eight-core benchmark hides this, since its two gateways and one group put 200 writes in a batch.
- **The bottleneck is one thread in each gateway,** and first in the homes, while the servers are a third idle. Connection threads, callers and the tunnel compete with it for four cores.
- **The tail is slow machines.** A quorum should hide one slow server in ten. Here it slowed every gateway that prefers its provider.
- **Disks are not in the way.** They were busy for 9 to 27% of the time.

## After the first speed work: 7c3905dd

The question was whether pacing, gathered commits and the homes' shares, which were tuned on one machine, end the failures above. These 56 machines were a later generation of the processor, so release 0.4.1 ran on them too, and **only the rows of this table compare**. One generator loaded both builds.

| Phase | Build | It took | The limit | Servers' time | Gateway machines' time | Why the last were last |
|---|---|---|---|---|---|---|
| Write 20 million keys | 0.4.1 | 94/98/98 s | 5 s | 22, 32, 2, 9, 35 | 9, 15, 0, 10, 65 | A slower machine, which lost 35% |
| | Now | 52/55/58 s | 5 s, or 18 s with the tunnels | 21, 41, 2, 6, 29 | 11, 17, 0, 10, 60 | A slower machine, which lost 30% |
| Open the accounts | 0.4.1 | 4.4/4.9/5.1 s | 0.1 s | 15, 33, 2, 8, 41 | 9, 21, 0, 14, 55 | One that lost 50% |
| | Now | 3.4/3.6/4.5 s | | 12, 36, 2, 8, 40 | 12, 24, 0, 8, 53 | One that lost 48% |
| A quarter of the peak | 0.4.1 | Get: p50 17 ms, p99 119. Put: 33, 330. Payment: 118, 643. 45 errors. 35 cores | 2.5, 5 and 7.5 ms. 2.5 cores | 14, 36, 3, 11, 34 | 15, 32, 0, 11, 40 | A get's p99 was 117/132/143 ms, worst where the host took 38% |
| | Now | Get: 13, 69. Put: 34, 209. Payment: 83, 403. No error. 25 cores | | 9, 31, 2, 11, 44 | 11, 28, 0, 13, 46 | 54/99/106 ms. Hot puts waited for their homes: p50 108 ms |
| The peak's payments alone | Now | 59, 266, and to hot merchants 84, 385. No error. 13 cores | 7.5 ms. 0.3 cores | 6, 18, 2, 6, 69 | 4, 10, 0, 4, 82 | Not traced. The busiest client thread ran for 49% of the time |
| The peak's calls alone, on uniform keys | Now | Get: 14, 66. Put: 29, 98. No error. 32 cores | 2.5 and 5 ms. 9.6 cores | 9, 32, 2, 8, 47 | 14, 30, 0, 8, 46 | 39/79/138 ms, worst where the host took 30%. A server that lost 47% failed no call |
| The peak | 0.4.1 | Get: p50 50/2,441/2,441 ms. **6.7% of the calls and 39% of the payments failed.** 49 cores | 2.5 ms. 9.9 cores | 16, 35, 3, 9, 36 | 23, 39, 0, 14, 24 | Homes, and slower machines |
| | Now | Get: p50 18/26/29 ms, p99 243. **0.3% of the calls and 8% of the payments failed.** 37 cores | | 11, 32, 2, 8, 44 | 18, 37, 0, 9, 35 | Waiting for others: no get failed, and all but three errors were writes whose deadline passed at a contended key |
| Twice the peak | Now | 434,000 calls and 1,730 payments a second were served | | 12, 32, 2, 8, 44 | 26, 47, 0, 5, 21 | The mean client thread ran or waited for a core 86% of the time |
| 40% of the peak for 65 s, with a provider cut off for 20 | Now | Get: 14, 103. Payment: 98, 590. 588 calls and 118 payments failed | | 9, 29, 2, 10, 48 | 13, 28, 0, 7, 51 | A fault: most errors came about 6 s after the cut. That is when a silent connection is given up, but it was not traced |

### What stood in the way

- **Hot keys at their homes.** Uniform calls and payments each pass alone, and only their skewed mix fails. A hot put takes about 100 ms even at a quarter of the peak, where another takes 34, and 257 ms at the peak. Six gateways were homes, and no client thread ran for over 64% of the time, so the homes now mostly wait. That calls for a change in how they coordinate, and not for cheaper code.
- **Fixed costs still.** The peak takes 3.7 times the limit's cores, and a quarter of it 10 times. The replicas need 13 cores for the quarter and 16 for the whole. Signed batches at the peak now hold 30 writes.
- **Packets.** The tunnels take as much of a server's time as the replica does. A real network would not, so these latencies overstate a real deployment's.
- **Bulk writes** are at 11 times the limit, or 3 times with the tunnels. [Each replica's cost for a write](batches-on-the-replica.md) is the cause.

## After hot updates left transactions: 0daaf3d8

The question is whether a hot key's update, now one plain write at its home, ends the failures of the skewed peak, and what gives way next. The set of machines is the same as above. These were slower again, and their hosts took more, so only the rows of this table compare.

| Phase | It took | The limit | Servers' time | Gateway machines' time | Why the last were last |
|---|---|---|---|---|---|
| Write 20 million keys | 72/77/84 s | 5 s, or 18 s with the tunnels | 21, 32, 2, 12, 31 | 11, 16, 0, 17, 56 | A slower machine, which lost 38% |
| A quarter of the peak | Get: p50 23 ms, p99 119. Put: 48, 173, and to hot keys 67, 200. Payment: 139, 614. 21 errors. 27 cores | 2.5, 5 and 7.5 ms. 2.5 cores | 9, 28, 2, 20, 39 | 12, 26, 0, 24, 36 | A get's p99 was 82/147/181 ms. Not traced |
| The peak's calls alone, at Zipf 0.99 | Get: p50 23/34/293 ms. Put: 52, and to hot keys 86. No call timed out, and 0.9% were never sent. 37 cores | 2.5 and 5 ms. 9.6 cores | 11, 28, 2, 19, 39 | 17, 35, 0, 16, 31 | A slower machine, which lost 33% |
| The peak's payments alone | p50 112 ms, p99 1,278, and to hot merchants p50 281. **1.7% failed.** 17 cores | 7.5 ms. 0.3 cores | 7, 23, 3, 16, 52 | 6, 15, 0, 12, 65 | Waiting for others: every error was a deadline at a contended key, and no client thread ran for over 54% of the time |
| The peak, twice over | Get: p50 36/61 and 22/124 ms, and the last machine failed. 3 to 4% of the calls were never sent. **48% and 43% of the payments failed.** 39 cores | 2.5 ms. 9.9 cores | 11, 29, 2, 18, 39 | 19, 35, 0, 18, 27 | Calls: one gateway machine that lost 55%, and then another that lost 63%. Payments: waiting for others, on every machine alike |
| Twice the peak | 416,000 calls and 1,280 payments a second were served | | 13, 30, 2, 13, 41 | 26, 48, 0, 10, 16 | The gateway machines' cores |

A hot put now takes 1.4 to 2 times a cold one, where it took three. So the bottleneck moved to **payments that share a payer**. An attempt merges many payments, and all of them waited if one payer's key was in another home's attempt.
That lengthens each attempt, which puts more payers in flight and makes the next meeting likelier. It runs away once a round takes about 40 ms.

## After payments stopped waiting for each other: 24f12fbe

The question is whether attempts that go on without a held payer, and one home for all transactions, carry the peak, also with a provider cut off. The machines were new ones of the same kind. Each load now had 6 s of warm-up, the keys were written in ten turns, and the servers kept no slack in their logs.

| Phase | It took | The limit | Servers' time | Gateway machines' time | Why the last were last |
|---|---|---|---|---|---|
| Write 20 million keys | 90/96/100 s | 5 s, or 18 s with the tunnels | 17, 31, 2, 15, 35 | 10, 16, 0, 10, 64 | A slower machine, which lost 33% |
| A quarter of the peak | Get: p50 16 ms, p99 101. Put: 39, 170, and to hot keys 58, 191. Payment: 107, 381. No error. 26 cores | 2.5, 5 and 7.5 ms. 2.5 cores | 9, 29, 2, 17, 40 | 11, 29, 0, 17, 43 | A get's p99 was 64/144/198 ms. Not traced |
| The peak's payments alone | 97, 272, and to hot merchants 107, 285. No error. 11 cores | 7.5 ms. 0.3 cores | 5, 13, 1, 11, 71 | 4, 9, 0, 7, 79 | All alike: 272/285/287 ms. One client thread ran for 68% of the time |
| The peak, twice over | Get: p50 34/97/2,277 and 25/71/72 ms. 0.9% and 0.4% of the calls were never sent. **11% and 0.04% of the payments failed,** with a median of 285 and 225 ms. 40 cores | 2.5 and 7.5 ms. 9.9 cores | 11, 29, 2, 18, 39 | 19, 37, 0, 16, 28 | More work: the last was a home, whose four cores were 11% idle |
| 40% of the peak for 65 s, with a provider cut off for 20 | No get or put failed, and their p99s were 259 and 442 ms. **11% of the payments failed** | | 9, 27, 2, 14, 47 | 13, 30, 0, 13, 44 | A fault: errors began with the cut, and were worst for 15 s after the return. Most were refused for overload. Not traced further |
| Twice the peak | 425,000 calls and 2,240 payments a second were served | | 13, 30, 3, 13, 40 | 25, 49, 0, 7, 19 | The gateway machines' cores |

The payments alone now pass, at two thirds of the cores. The bottleneck moved to the machine of their one home. **The cut got worse:** 7c3905dd failed 118 payments in it, on faster machines.

## With followers kept at their home: 4400d14c

The question is whether that, and the fixes of admission after a stall, carry the peak and the cut. The machines were new ones again, 3 ms apart, and the method was the last one's.

| Phase | It took | The limit | Servers' time | Gateway machines' time | Why the last were last |
|---|---|---|---|---|---|
| Write 20 million keys | 47/65/73 s | 5 s, or 18 s with the tunnels | 17, 33, 2, 8, 40 | 9, 16, 0, 14, 61 | Slower machines, which lost 48% and 52% |
| A quarter of the peak | Get: p50 15 ms, p99 138. Put: 35, 156, and to hot keys 47, 140. Payment: 184, 688. No error. 26 cores | 3.5, 7 and 10.5 ms. 2.5 cores | 9, 29, 2, 16, 42 | 11, 27, 0, 15, 45 | A get's p99 was 54/164/381 ms. Payments were slower than at the peak on every machine, perhaps because their home was a slow one. That was not traced |
| The peak, twice over | Get: p50 19/181/215 and 25/65/150 ms, p99 72/1,016/2,212 and 111/319/1,155. Payment: p50 125 and 176, p99 311 and 485. **No payment failed, and no call that was sent.** 503 and 256 calls of 3.6 million were never sent. 38 cores | 3.5 and 10.5 ms. 9.9 cores | 10, 30, 2, 13, 42 | 18, 37, 0, 12, 33 | Slower machines: the last two lost 35 to 44%, and one of them had nearly all the unsent calls |
| 40% of the peak for 65 s, with a provider cut off for 20 | Get: 18, 557. Payment: 143, 991. 25 calls and 251 payments failed | | 8, 27, 2, 13, 49 | 12, 25, 0, 18, 43 | A fault: every failed payment came in the 6 s around the provider's return. Not traced |

### What stands in the way

- **Sending.** It takes two to three times as long as computing, on servers and gateways alike, and the tunnels are over half of it. A real network would not charge that, so these latencies overstate a real deployment's.
- **Fixed costs.** The peak takes 3.8 times the limit's cores, and a quarter of it 10 times. A client thread runs for 36% of the time at a quarter of the peak, and 40% at all of it, since it serves forty sockets either way.
- **Slow machines set the tail.** A gateway whose host takes 40% has no quorum to hide behind. And all transactions now share one home, so that machine's speed is every payment's.
- **A provider's return** still fails payments.

## A `SET`, line by line

This is one machine, and not the 56. One `perf` profile of all processes covered 22 s of `bench/main-job`'s pipelined `SET`s, which is about one round of the `mixed` liars' attacks. It had eight cores, f = 3, two gateways and the `quick` profile, at 07420937.
The machine's other cores were overloaded, so a `SET` took 92 µs, where [a release build on a quiet machine](second-speed-work-of-0.5.0.md) took 70. Each sample went to one line by its call stack.

The floor is a throwaway model of the fault-free path, with ten honest replicas. 0.4.1's column is an earlier profile with no liars, so compare it with ten sevenths of the honest replicas'. Beside three liars it took 127. Cells are µs for a `SET`.

| Line | 0.4.1, no liars | Seven honest | Three liars | The floor, for ten | What changed, and its own gain | Why the rest remains |
|---|---|---|---|---|---|---|
| Hashes and signatures | 8.7 | 4.9 | 2.5 | 8.2 | [Lanes](hashing-in-lanes.md): 0.39 on each replica | It is below the model, which has no lanes |
| Decoding, accepting and landing | 12.1 | 4.9 | 2.2 | 2.4 | [Columns and runs](batches-on-the-replica.md#one-table-and-runs): 0.42 on each | A write has about 700 B that stay for seconds, and so are cold. The model keeps no replaced headers |
| Lookups, prepares and old values | 7.8 | 5.2 | 0.9 | 1.4 | The fingerprint from its cell: 0.06 on each | A `SET` [carries on its cutoffs](rows.md#what-was-turned-down), so one member reads the old value with a system call |
| Encoding records, and the index | 7.3 | 6.5 | 2.9 | 1.9 | [Checksums by block, and the plan](bursts.md#a-commits-own-work): 2 to 15% of it | Another thread reads each write, cold. A record has a proof, a parity row and a bit to clear |
| Compaction and summaries | 6.9 | 3.8 | 1.6 | 0 | [Slack and bursts](bursts.md): two thirds, on a small store | The model never frees space |
| Receipts, finality and merges | 5.3 | 2.3 | 1.8 | 0 | [Cursors, replays and rations](churning-peers.md) | The model has no repair, and the liars keep merging |
| TLS and sockets | 5.5 | 4.3 | 1.7 | 2.2 | Fuller packets, by [pacing](pacing.md) | The kernel copies every batch ten times |
| File writes and syncs | 5.1 | 3.7 | 1.6 | 2.2 | [Gathering](gathering.md), and [bursts that share a commit](last-tuning-of-the-replica.md#bursts): 8% fewer commits | Each sync makes three requests of the disk |
| Wake-ups | 4.9 | 2.0 | 0.8 | 1.4 | The same | A commit wakes two threads |
| Page faults, timers and the loop | 5.3 | 2.7 | 3.1 | 0.9 | [The allocator](allocator.md): 10 to 14% of all CPU | Cold code in each turn. The liars' hoards keep touching new pages |
| The lying layer | | | 1.3 | | | It is the benchmark's |
| **Replicas** | **68.9** | **40.4** | **20.5** | **20.4** | | |

| Line | 0.4.1 | Now | The floor | What changed | Why the rest remains |
|---|---|---|---|---|---|
| The client's cryptography, TLS and sockets | 7.5 | 5.2 | 3.4 | Lanes, and [nonces that share a key](sealing.md#nonces-that-share-a-key) | It also opens the old value |
| The client's logic | 17.0 | 17.1 | 1.2 | [Rows](rows.md#each-change): about a fifth | A write has a row, a call, two jobs and two hashed forms, and each of five visits misses the cache. This run also has liars to judge |
| The gateway's Redis side | 4.9 | 5.7 | 2.3 | | A command is parsed, admitted and handed to another thread |
| The generator | 2.0 | 2.7 | | | It is the benchmark's |
| **All, with the replicas** | **100** | **91.6** | **27** | | |

The generator's code hardly changed, and it took 1.35 times what it did in the earlier profile, and twice what it does on a quiet machine. So the later columns are overstated by at least a third.
The client's logic is now the line that is furthest from its floor. No line of the replicas is more than 7.5 µs above it.

## A national load: 0bdc85c1

The question is whether 120 servers and 64 gateways carry a million reads, 200,000 writes and 10,000 transfers a second, 1,200 of them to one merchant, with a provider cut off halfway. The goal is a p99 of 25 ms for reads and 150 for transfers.
That is five times the peak, which took 38 cores on forty servers, so one machine can't say. The servers get four cores and the gateway machines eight, since twice the peak filled gateways of four.

`bench/full-size` took the place of the tuning patch's `bench/national`, with the same load: 12 million keys at Zipf 0.7, on 100,000 unpipelined connections in an open loop. The twelve groups had three `mixed` liars each, and the machines were about 2 ms apart. It ran once, for 133 core-hours.
**The load is not carried.** No answer was wrong, in 74 million.

| Phase | Calls served a second, and the median machine's gets | Transfers | To the one merchant | Gateway machines' time | Why the last were last |
|---|---|---|---|---|---|
| The merchant alone | | | All 1,216 a second. p50 91 ms, p99 142 | 1, 3, 0, 4, 92 | All alike. The home's client thread ran for 55% of the time |
| A quarter | 285,000 of 297,500. p50 24 ms, p99 86 | All 2,240 after the warm-up. p50 147, p99 778 | 6% failed, and the p50 was 823 | 8, 22, 0, 19, 51 | Slower machines, which lost up to 58% to their hosts. Nearly all failed calls were never sent |
| All of it | 1,043,000 of 1,190,000. p50 52, p99 249 | 8,213 of 8,800. p50 243 | **146 of 1,200** | 12, 25, 0, 21, 42 | The same, at up to 64%. Their gateway and client threads ran or waited for a core all of the time |
| All of it for 30 s, with a provider cut off halfway | 989,000. p50 330 | 8,251. p50 379 | 606 | 11, 24, 0, 20, 45 | The same, and the fault |

The goals of 25 and 150 ms are missed even at a quarter, except by the merchant alone. The flow model was not run on these machines, and the honest servers' records were too large to fetch. The liars' machines were idle for 46% of the time.

- **A gateway's fixed cost grows with the servers.** With 120 sockets, the mean client thread ran for 50% of the time at a quarter of the load, and 60% at all of it. Eight cores did not help, since the mean gateway process used 1.2. A machine that loses half of its time then falls behind.
- **The merchant fails only beside the other load.** Its home's client thread needs half a core for it alone, and the home's own callers take the other half. Its transactions then ran out of time while others held the keys, or were refused for overload. That fits a home that sheds the key to gateways which then race for it, but it was not traced.
- What would help is a client thread for each few groups, or gateways whose callers keep to a few groups, and a home with no callers of its own. The first is a new mechanism. The others were not tried.

## A provider's return: b8699a97

The question is why payments fail in the seconds around a provider's return, as 251 did at 4400d14c. One machine has not shown it: its processes share the cores that the returning servers need, and the host of ours now takes half of their time.
The smallest cluster that has transactions across groups is twenty two-core servers and four four-core gateway machines. They get a quarter of the peak's calls and half of its payments.

**It did not come back.** The provider with all six liars left and returned four times: it was cut off for 20, 12 and 20 s, and once lost its power for 20 s and returned honest. None of 280,000 payments failed, the last three times at the peak's whole 2,000 a second.
In the second of a return their p99 rose from about 130 ms to 350, and to 550 after the power loss. The run was of the `quick` profile, and took 6 core-hours. So either the cause needs forty servers and sixteen gateways, or a fix since 4400d14c has ended it. The run of the whole peak below asks again.

The only calls that failed were 1,442 that one machine never sent. Its host took 34% of its time, and the other three's 2%.

## The peak with rate limits, an outage and a backup: 0eb798b4

The question is whether the brief's peak is now carried with no failed call, while a tenth of the payers have rate limits, a provider leaves and returns, and `backup --follow` adds its points. One machine has a fifth of the cores that this takes.
The machines are the forty servers and sixteen gateway machines of the method above, and one more for the backup. The first runs left a second question: is it only the four cores of the payments' home that fail calls? So the gateway machines were then replaced by sixteen with eight cores.

The gateways and the backup were a release build, with switches for the trials below. The servers and the generator were the `quick` profile of 06387ae0 throughout, also under the gateways of 0.5.0. It took 105 core-hours, and no answer was wrong.
**On gateway machines of eight cores, the peak was carried with no failed call.** That is one run. On four cores it nearly was.

| Phase | It took | The limit | Gateway machines' time | Why the last were last |
|---|---|---|---|---|
| Write 20 million keys | 46/47/48 s | 5 s, or 18 s with the tunnels | 15, 18, 0, 2, 63 | All alike |
| 0.5.0 on four cores, with no rate limits, for 15 s | Get: p50 14/38/55 ms, p99 33/141/227. Payment: 102, 241. No error, and 504 failed calls at one machine in a second run | 3.5 and 10.5 ms. 9.9 cores | 19, 44, 0, 4, 32 | Slower processors, whose four cores were a fifth idle |
| 0.5.0 on four cores, for 20 s | Payment: p50 578. **A quarter of the payments failed** | | 19, 43, 0, 4, 34 | More work: the home's machine was 14% idle |
| Now on four cores, for 125 s, with a provider cut off for 25 | Get: 22/32/34, 99/166/1,360. Payment: 178, 537. **One call and 24 payments failed,** of 30 million and 250,000, and 111 more payments in the cold start | | 20, 44, 0, 5, 31 | More work: the home's two client threads ran for 0.82 of a core, and waited for one as long. Of the 24, six failed within 8 s of the return, and 17 in one second 15 s after it |
| Now on eight cores, for 125 s, with a backup. A provider was cut off for 20 s, and later lost its power for 20 | Get: 16/32/54, 61/101/262. Put: 35, 117. Payment: 131, 385. **No call or payment failed, nor did any in the cold start** | | 11, 22, 0, 9, 56 | A slower machine, which lost 26%. A payment's p99 was about 300 ms in a calm second, and 761 in the worst |

In the last run the liars' machines spent 15, 24, 3, 9 and 49% of their time in those ways. The honest servers' records were too large to fetch.
The backup added a point in each minute: one during the cut, and one as the servers came back. Their holds lasted 194 and 128 ms. In shorter runs of the peak the longest was 620 ms, and no point was skipped. That is four groups, so the target's 48 are not shown.

### A wrong guess, and what each change gains

The first runs of the new gateways failed 8 to 17% of the payments, even with no rate limits, where 0.5.0 failed none. That looked like a regression by [the new routing](where-calls-run.md#a-busy-home), which spreads followers over many gateways and doubles a home's fixed costs.
But those gateways were of the `quick` profile, and the home's machine is so nearly full that a tenth more CPU decides. With a release build of the next commits, such payments passed. Turning the routing's parts off was worse in every run but one.

Each cell is one run of 12 s with rate limits, on four cores. It has the payments that failed at one machine, of 2,125 with the warm-up, and then the calls that failed at the home's.

| Gateways | First | Second | Third |
|---|---|---|---|
| As they are | 0, 0 | 15, 21,000 | 44, 31,000 |
| The home's own callers stay on its thread | 6, 11,000 | 56, 76,000 | 44, 38,000 |
| The same, and it goes by CPU time in place of time awake | 194, 57,000 | 80, 63,000 | 1, 14,000 |
| It leaves no followers | 358, 3,900 | | |
| Neither moves | 111, 69,000 | | |

A different machine was the home in most runs, and that matters as much as the design. The machines also did not wait for each other between runs, so a slow one's runs overlap the others' next ones.
On eight cores, 0.5.0 and the new gateways each failed no payment in two runs of 15 s, although one machine that lost 44% failed 52,000 calls in one of the new ones. In the third pair two such machines lagged by a run, so that the new gateways had 0.5.0's for their homes. Nearly half of the payments were then refused.

### What stands in the way

- **All payments share one home, which is the first in the roster whatever its machine.** 2,000 a second take two thirds of a core, which is 330 µs each where the limit is 135 for all processes. Its own callers, their generator and the tunnel take most of the other three cores.
- **A machine that loses a third of its time fails its own callers,** since a gateway has no quorum to hide behind.
- **Sending** still takes twice as long as computing, and the tunnels are over half of it.

## A national load again: 0eb798b4

The peak is carried on gateway machines of eight cores, so the question is whether the national load now is, on the same 120 servers and 64 gateways as before. No smaller cluster has its 120 sockets in each gateway.
It ran once, for 50 s and 99 core-hours, with the release build above for the gateways and the honest servers. It had no backup and no rate limits. **The load is still not carried.** No answer was wrong, in 70 million.

| Phase | Calls served a second, of 1,190,000 | Transfers, of 8,800 | To the one merchant, of 1,200 |
|---|---|---|---|
| 0bdc85c1, on other machines | 1,043,000 | 8,213 | 146 |
| 32 s with no fault | 1,155,000, and 640 failed | 8,014 | 637 |
| 12 s with a provider cut off | 1,096,000, and 11,400 failed | 6,920 | 255 |
| The 6 s after its return | 1,195,000, and 505 failed | 8,342 | 1,263 |

The servers spent 10, 28, 3, 7 and 49% of their time in the five ways, and the gateway machines 13, 27, 0, 10 and 50. All took 197 cores, where the limit is 49. The median machine's gets had a p50 of 33 ms, and the 90th percentile's 2,800.

- **The calls that are missing queued at slow machines.** The slowest three lost 35 to 53% to their hosts. The busiest connection thread and the busiest client thread ran all of the time.
- **The 640 failures a second were spread evenly over all machines,** and only hot keys' writes had no p99. That fits one group's home on a slow machine, which now keeps its hot keys however busy it is. It was not traced.
- **The merchant's payments came and went in bursts** of 0 to 2,000 a second. Half of their errors were refusals for overload, and half deadlines at held keys.
- **The cut halved the rate for about 4 s.** A group then needs all seven honest servers, and some of those had lost half of their time. It was not traced further.

So at both sizes the next limit is the same: a home is chosen by its place in the roster, and not by its speed. Choosing by speed would be a new mechanism, and was not built.
