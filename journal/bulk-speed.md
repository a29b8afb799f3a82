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

The last run had four seconds in which live operations took up to 2.5 s. Its one client process averaged 0.87 cores, and two reads in
five took more than a round, so that client may have saturated. This was not followed up. The next things to try are carrying with less
work at the replicas, and a limit on the rotation's rate.

## A benchmark that flattered

Plain puts were first measured on 20,000 keys, and gave 36,000 a second, so import seemed 4.7 times as fast as the cluster. Whether the
cause was overwrites or a slow spell of the disk was not established. They now go to fresh keys, as an import's do.
