# The last tuning of 0.5.0's replica

## The problem

Ten replicas take about 60% of a payment's or a transfer's CPU, and both missed their targets. The work was limited to parameters and to removing work.

## Method

All runs had f = 3, three `mixed` liars, two gateways and the `quick` profile, on eight cores of a machine whose other cores were overloaded. Everything cost 1.3 to 2 times what it does on a quiet machine, and alternating runs differed by more than any gain here.

So [a patch](../experiments/switches-in-turns.patch) let one running cluster change its parameters every 1.1 s, by the wall clock. A script added up each variant's CPU time, commits, and the bytes that the generator sent, which count the operations. Each variant had 4 to 10 turns.
The liars' attacks still move a variant's figure by about 4%, so trust the counts of commits more than the times.

## Where it went

These are shares of an honest replica, from one profile each, before any change.

| % | `SET` | Transfer | Payment | Light payments |
|---|---|---|---|---|
| The loop | 63 | 62 | 60 | 68 |
| Of that, the kernel's sockets and sleeps | 8 | 7 | 10 | 13 |
| The disk's thread | 28 | 34 | 27 | 24 |
| Of that, `fdatasync` | 6 | 6 | 8 | 9 |
| Compaction, summaries and the scrub | 9 | 4 | 13 | 8 |
| First touches of pages, on any thread | Under 2 | 17 | Under 2 | |

No function of the product has over 1.1%. Transfers run on a new cluster, whose heap is still growing.

## What changed

| Change | Its own gain |
|---|---|
| A burst of full batches shares a commit | See below |
| The acceptor's table and its queue of headers grow fourfold, and a small index doubles | Under transfers, first touches in the loop fell from 8.9% of a replica to 4.7 and 3.8, in one profile each. The index fell from 8.3 to 6.3%. **A replica that has stopped growing gains nothing.** The index's doubling was taken out again, since the stage `drops` then found 200 KiB of index where it allows 122 |
| A file's name and inode are worked out once, so a commit makes two `stat` calls and not four | 0.9 to 0.4% under transfers |
| A frame's parity is folded on the stack | 1.1 to 0.8%, which is within the noise |
| A flag says whether an incarnation is uncommitted, where each turn compared two maps | 0.6% at light load, to nothing |
| A follower's peers are boxed | None that could be seen |

One pair of whole builds, run at once under transfers, showed no gain: 970 a CPU-second before and 945 after. That pair also differed in other work. So expect a few percent of the replicas, and no more.

### Bursts

A trace of one replica showed that a busy gateway signs several full batches at once. The first read of 256 KiB began a commit, and the rest came about a millisecond later and took a second one.
So a full batch now waits up to 2 ms for one that is not full, or for 1 MiB. It does so only if the last full batch was soon followed by another, so a caller that sends exactly 256 writes at a time does not wait. One that sends 512 may.

| Each pair in turns | Commits a second, without and with | The honest replicas' CPU, with over without |
|---|---|---|
| `SET`, two runs | 144, 131; 123, 115 | 0.95; 0.91 |
| Transfer, two runs | 91, 76; 121, 104 | 1.02; 0.94 |
| Payment | 123, 117 | 1.04 |
| Pipelined wallet | 108, 103 | 1.00 |

A commit costs a replica about 320 µs here, so the counts stand for 1 to 2% of its time.

## What lost

| Idea | Result |
|---|---|
| At least 11 ms between commits, after one of 32 KiB | Payments: 174 commits a second fell to 107, and the replicas' CPU by 7%. `SET`s gained 4%, and transfers lost 9%. It would add that wait to every round of an ordered pipeline, and to light payments, whose p99 is over its budget |
| A paced client's batch is full at 512 KiB or 1,024 operations, and not at 64 KiB or 256 | All processes took 3 to 10% less for payments, 3% less for transfers and 2% less for `SET`s. But the pipelined wallet's rate fell by 14%, as it did at 256 KiB |
| Count a writer again after each large batch, in [gathering](gathering.md)'s windows | Payments still made 134 commits a second. Bursts are too far apart to make a row of shared windows |
| 256 or 512 MiB of least slack | Not run. It would halve a small store's compaction and do nothing for a large one, and a short benchmark would then end before compaction began |
| Moves of 1 MiB in compaction | Not run. It saves about 1.5% at light load, and commits would wait longer behind each |
| Prefetching in `advance_rows`, encoded batches, lazy votes | The first is the client's. [The second](batches-on-the-replica.md#what-stands-between-this-and-the-model) changes all that holds a write. A signature is 1% of a replica, and every commit has a writer that waits for it |
| Fewer wake-ups by timers | A follower already pulls from all its peers at once. The store's idle threads take under 1% at light load |

## Why a liar costs more

A liar took 1.2 times an honest replica for a `SET`, 1.1 for a payment and 1.4 to 1.7 for a transfer. Cells are what it spent beyond an honest one, in percent of that one's total.

| | `SET`, 16 s | Transfer, 4.5 s | Whose code |
|---|---|---|---|
| Hoarding old writes and batches, and choosing lies | 11 | 22 | The lying layer's |
| Reading keys one at a time, less the lookups that this replaces | -5 | 17 | The product's, but the lying layer asks for it |
| Merging after each new incarnation: receipts, fetches and their checks | 6 | 14 | The product's |
| The rest: mostly first touches and colder caches, since its heap is twice as large | 11 | 15 | |

A merging member stores each write once, when receipts have chosen it, so [no pass is left to cut](churning-peers.md). The lying layer was left as it is.

## What remains

- **Commits that two gateways don't share.** Under saturated payments the home signs in bursts, off the timetable, and the other gateway signs a few writes every 12 ms. That is about half of all commits.
- **The inode's write in each sync,** which is 2 to 3% of a replica. No call avoids it on ext4 with no journal.
- **Cold memory.** [The table of a `SET`](where-the-time-goes.md#a-set-line-by-line) has each line.
