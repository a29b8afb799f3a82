# Running bulk jobs near the cluster's speed

## Problem

Import, export, backup, restore and rotation had never been timed. Each kept 4,096 operations in flight on one client. `bench/bulk`
was written to time them. All figures are single runs on one shared 32-core machine, with ten replicas, three `mixed` liars and
300 B values. Its plain get rate ranged from 0.68 to 1.2 million a second between runs, so only figures from one sitting compare well.

## More clients, or a larger window?

One sitting, on one cluster of 150,000 keys, with a fixed allowance of queued operations. Times are in seconds.

| Extra clients | Queued | Import | Export | Rotation |
|---|---|---|---|---|
| None | 4,096, or 1,024 for rotation | 1.94 | 0.99 | 4.7 |
| 4 | 256 | | | 5.6 |
| 4 | 1,024 | 1.05 | 0.51 | 6.0 |
| 4 | 2,048, on the empty store | 1.41 | | |
| 4 | 4,096 | | 0.50 | 4.4 |
| 4 | 8,192 | 0.86 | | |
| 8 | 4,096 | | 0.50 | |

Four clients halve an export, and eight add nothing. A large window adds little, and is what delays other clients. So a job opens four
clients, and sizes its window by delay: its rate times its best latency, a quarter more, and 3 ms. That should also fill a long round
trip, which only a unit test's model has checked.

Before and after, in keys a second:

| | Before | After | One sitting? |
|---|---|---|---|
| Export, 600,000 keys | 161,000 | 390,000 | Yes |
| Backup, 600,000 keys | 145,000 | 382,000 | Yes |
| Import, 600,000 keys, with 3 ms | 123,000 | 111,000 | Yes |
| Import, 200,000 keys, with 10 ms | 155,000 | 169,000 | No |
| Export, 200,000 keys | 247,000 | 282,000 | No |
| Rotation under load, 200,000 keys | 25,000 | 21,000 | No |
| Live p99 of gets and puts during a listing, ms | 43, 51 | 4.8, 5.8 | No |
| Live p99 of gets during a rotation, ms | 44 | 89 and 1,753, in two runs | No |
| A replica's peak MiB in a rotation | 635 | 254 | No |

With 3 ms, imports got slower, probably because they shared fewer fsyncs. They now get 10 ms. Exports also gained from running ahead
of a slow read, and backups from encrypting one part while reading the next. Those were not timed apart.

## Rotation did not get faster

It was a wrong guess that the client limited it. A replica spends about 40 µs on a key, against 5 to 10 for a put, and the profile is
flat: a prepare that reads the disk, a proposal written and deleted, a record, and the compaction of all that. No symbol has a tenth.

| Change | Result |
|---|---|
| No second prepare after a carry | Three rounds, not four. No gain showed in the rate |
| Free a line's emptied `BTreeMap`, which keeps a node, and keep a quarter as many idle lines | Memory fell, as above |
| A window sized by delay, in place of 1,024 queued | The live p99 of a typical second fell from 70 to 130 ms to about 25. The runs' p99 did not reliably fall |
| Four groups at once | Tested, not timed |

The last run had four seconds in which live operations took up to 2.5 s, and two reads in five took more than a round.

## Making a rotation yield

The window was meant to queue for 3 ms, but it also kept 256 spare operations in flight, however slow the cluster was. For reads that
is under a millisecond of work. For carries it is 10 ms at every replica, and more as they slow down: 55 ms in the unit test's model, at
5,000 keys a second. So the replicas were always saturated, and live traffic waited in the same queues.

These are five rotations in a row of 80,000 keys, on one cluster of an otherwise idle machine, beside 20,000 live operations a second.

| Order | Spare carries | Keys a second | Live p99 ms: get, put, swap | Reads with a second round | Unknown outcomes |
|---|---|---|---|---|---|
| 1 | 256 | 24,000 | 61, 71, 55 | 19% | 0 |
| 4 | 256 | 30,000 | 5.3, 14, 31 | 5% | 0 |
| 2 | **32** | 14,000 | 2.1, 9.2, 18 | 3% | 2 |
| 5 | **32** | 12,500 | 4.4, 7.8, 17 | 3% | 0 |
| 3 | 8 | 9,300 | 2.6, 6.2, 13 | 2% | 0 |

The first row was also the cluster's first rotation, straight after loading, which counts against it. 32 was chosen because 8 cost
another third of the rate for little. With it, `bench/bulk` on 200,000 keys gave 5.0, 9.9 and 18 ms, and no second's p99 was over 15.

The price is half the rate, **on an idle cluster too**: 11,800 keys a second, from 26,000 in another sitting. Three rounds with commits
usually take longer than the fastest carry did, and the window takes that for a queue. It may do the same with jitter over a long round
trip, which was not measured. Replicas could tell a job whether anybody else is waiting, and then it could take an idle group whole.

The spell of 2.5 s did not come back on an idle machine, with either window, so its cause is not proven. What is known:

- With the old window on an overloaded machine, live gets had a p99 of 233 and 639 ms in two runs, against 26 with no rotation in the
  first. About 30% of reads took a second round. Slow commits leave replicas disagreeing for longer, and the write-backs add more work.
  A slow spell of the host under a saturating rotation would look like that.
- The live client's 0.87 cores had suggested that it was saturated. That is no evidence: it takes 0.8 to 0.9 in the good runs too.
- Gets were as slow as swaps, and they use neither the acceptor's lines nor its table of proposals.
- The failed swaps seen here on the idle machine were the documented unknown outcome of a write that the close catches.

With 32, and other work on all the machine's cores, two runs still gave gets a p99 of 73 and 38 ms. One had five such unknown
outcomes. Both were a cluster's first rotation, and no first rotation with 32 was timed beside live traffic on an idle machine.

The benchmark also stopped watching live traffic after 10 s, as the figures above did. It now watches the whole step.

## A benchmark that flattered

Plain puts were first measured on 20,000 keys, and gave 36,000 a second, so import seemed 4.7 times as fast as the cluster. Whether the
cause was overwrites or a slow spell of the disk was not established. They now go to fresh keys, as an import's do.

## After the swap's path was rebuilt

The aim was a rotation at half of the cluster's rate of swaps, and an export at half of its rate of gets. Neither is met. These figures come from a busy machine: ten replicas with three `mixed` liars on
six cores, and 60,000 keys of 300 B. Plain swaps ran at 30,000 to 40,000 a second. The times include the command's fixed waits, which were not timed apart.

| Queueing allowed | Seconds, prepares alone | Seconds, prepares in a column | Replicas' CPU µs a key |
|---|---|---|---|
| **3 ms, as now** | 7.8, 8.4, 9.8, 11.4 | 8.8, 9.4, 9.9, 10.4 | 440 to 580 |
| 10 ms | | 7.1, 10.5 | |
| 20 ms | 5.4, 8.1 | 5.1, 5.6, 6.7 | 300 to 330 |
| 50 ms | 3.3 | 3.4 | 220 to 230 |

A key with an old record leaves its column of prepares, and goes on alone. It was a wrong guess that settling it in the column would help: no gain showed, so that change was dropped. The window is the limit.
A carry waits for two commits, and the window takes their spread for a queue. So few keys share each fsync and signature, and a slow rotation also costs the replicas twice as much for each key.

With 50 ms it reaches 45% of the swaps' rate. But beside 20,000 wallet operations a second, the p99 of gets was 10 ms with no rotation, 30 with 3 ms, 51 with 10 ms and 69 with 30 ms. The last two also had more spare
carries. So the window stays. To have both, replicas would have to serve bulk work last, and tell the job how long *others* wait.

In one run on 400,000 keys, an export reached 0.39 of the rate of gets and a backup 0.30, on one group. Reading four groups at once has been tested, and not timed.

## Rotation on ballots

The aim was a rotation at half of a restore's rate. Encrypting a key again is now an ordinary update, with one commit, where a carry cost eight puts. So a rotation got a restore's window, of 10 ms and 256 spare operations, and its own rules for spare ones are gone.

`SIZES=400000 STEPS="backup rotate loaded restore" bench/bulk` ran three times for each build, in turn, on 32 idle cores, without LTO. The times include the waits for two eras.

| | 3 ms, 32 spare | **10 ms, 256 spare** |
|---|---|---|
| Keys a second | 26,200, 26,600, 22,700 | 43,700, 32,200, 47,700 |
| As a share of the same run's restore | 0.34, 0.35, 0.32 | 0.56, 0.42, 0.74 |
| Keys a second beside 20,000 live operations a second | 17,800, 13,800, 18,500 | 23,500, 34,300, 24,700 |
| Their gets' p99, which is 4.7 to 7.5 ms with no rotation | 7.7, 7.5, 7.6 ms | 18, 14, 9.7 ms |
| Their puts' p99, which is 7.5 to 11 ms | 13, 13, 13 ms | 25, 24, 19 ms |
| CPU seconds of the whole run | 654 to 711 | 450 to 491 |

So the median meets the aim, and one run of three does not. The price is that live traffic's p99 nearly doubles while a rotation runs. A stolen data key stays in use for a shorter time, and the servers do less in all, so it was taken.
