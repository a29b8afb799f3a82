# The speed of backups and restores

## The targets

A backup should do 250,000 keys a second for each group, and a restore 80% of the rate of plain puts. A restore point should hold writes for at most 250 ms at a round trip of 5 ms, and raise a put's p99 by at most half at 40,000 writes a second.

[The last sections](#on-quiet-cores) say where they stand. At first none was shown to be met. `bench/backups` ran on builds without LTO, with 300 B values and the stores in memory. Servers, command and load shared four cores with other work, on a machine of 32 whose load was 40 to 120.
So the CPU times are about right beside one another, the rates are low, and the latencies are mostly the neighbours'. Each figure is a single run.

## Where it stood

| 500,000 keys, f = 1, one `mixed` liar | Keys a second | Command's µs a key | Servers' |
|---|---|---|---|
| Plain puts | 45,000 | 16 | 28 |
| Plain gets | 114,000 | 7 | 3 |
| A backup | 44,000 | 16 | 12 |
| A restore, of half the keys | 17,000 | 55 | 60 |

The restore was the worst gap. The first guess was that its conditional puts were to blame. They are not: every put takes two rounds. The cause was small batches. A job opened four clients and gave them 64 operations in turn,
from a window of a few hundred, so a signature, a packet and a commit served a few dozen keys.

## Each change by itself

| Change | Before | After |
|---|---|---|
| A restore on one client in place of four | 55 + 60 µs, 17,000 keys/s | 40 + 44 µs, 20,000 |
| Two clients, runs of 256 and 1,024 in flight | The same | 44 + 48 µs, 21,000 |
| The same with 4,096 in flight | The same | 39 + 40 µs, 31,000 |
| A backup on one client in place of four | 16 + 12 µs, 44,000 | 13.5 + 8.8 µs, 43,000 |
| Three threads for its group, each on one client | 43,000 | 91,000, at the same CPU |
| A scan's reads go through a mailbox in runs, with no future for each. It also hashes each name once, and reuses a part's buffer | 14.4 µs in the command | 9.0 µs, on a later build and a quieter machine. There the unchanged command took 11.7 to 15.1 |
| A snapshot's gets go in runs of 256, at 5 ms | Servers 6.6 to 11.7 µs | 5.5 to 8.1 µs |
| A restore opens two parts ahead on other threads | Hashing and decrypting were half of its first reading | Not timed apart |

So a job now opens one client for each 512 operations in flight. A restore with no `--prefix` lets its calls queue for 60 ms, and not 10, since its applications are down meanwhile. Other namespaces pay for that.
A larger window for a backup gained too (59,000 with 2,048), but live traffic would wait behind it, so it got threads instead. Each takes about 75 MB, and twelve took 940 MB, so there are at most four more than groups.

## All together

The two builds ran at the same time on the same cores, with 500,000 keys, f = 1 and no liar. The later one also has other work on the client and the replica, which the plain puts show. The backups ran beside 2,000 puts a second.

| | Before | After |
|---|---|---|
| Plain puts: a second, and µs in all | 22,300, 59 | 27,600, 52 |
| A backup: keys a second, and the command's µs | 21,900, 22.8 | 41,800, 13.9 |
| A restore: keys a second, and µs in all | 11,100, 141 | 16,300, 82 |
| That as a share of plain puts, by rate and by CPU | 50%, 42% | 59%, 63% |
| Live puts' p99 without the backup, and beside it | 23, 79 ms | 24, 80 ms |

| With `mixed` liars | Backup: keys/s, command's µs, MiB | Restore: keys/s, µs in all, MiB |
|---|---|---|
| f = 1, 100,000 keys | 48,000, 18, 281 | 32,000, 72, 323 |
| f = 1, 1,000,000 keys | 111,000, 11.5, 355 | 27,000, 87, 384 |
| f = 3, 50,000 keys | 6,700, 59, 252 | 5,200, 403, 252 |
| f = 3, 500,000 keys | 19,000, 22, 295 | 11,200, 238, 353 |

At f = 3 plain puts did 11,900 a second at 186 µs, so the larger restore reached 94% by rate and 78% by CPU. Plain puts beside one liar ranged from 22,000 to 79,000 a second, with its moods and the neighbours.
The benchmark subtracts the live load's cost from the servers' time, and that went below zero in several backups, since a busy server batches live puts better.

## Restore points

These had f = 1, a round trip of 5 ms, and a point each 30 s, which is twice as often as the default. Four cores could not carry 40,000 puts a second.

| Puts a second | Their median and p99 without points | With them | Skipped |
|---|---|---|---|
| 10,000, one liar | 26, 62 ms | 33, 243 ms | None of 2 |
| 15,000, no liar | 32, 326 ms | 40, 459 ms | None of 3 |

A hold is cut off at 230 ms. The last three rounds of a point took 70 to 280 ms in all, apart from one point whose process stalled for most of a second. The longest gap between two live puts was 253 and 304 ms, against 55 and 196 with no points.
The slow seconds were spread over each step's first round, which read 250,000 to 330,000 keys in 7 to 11 s on the servers' own cores. So this does not tell whether a step's burst needs pacing.

## What stood between this and the targets

- **A backup** takes 9 to 14 µs a key in the command, of which a plain get is 7. The rest is age's encryption and zeroing, and the hashes of the part and the index. Six threads at that cost could do 400,000 keys a second, if each had a core. That has not been run.
- **A restore** is plain puts, a scan that checks them, and two readings of the backup. At f = 1 those three extras are about half as much again as the puts, so 80% is out of reach there unless the check compares listed fingerprints with those that the puts returned, and gets nothing.
  Its one reading thread takes about 7 µs a key, and every shard reads the whole backup twice. That bounds a restore of two billion keys to hours, however many shards run. In the same namespace a shard could skip other slots' ranges, but not their pages.
- **A step** must read faster than others write. Its first round ran at only 25,000 to 43,000 keys a second here, since the window takes a busy core's delay for a queue, and widens only once rounds stop shrinking.

## Parts by kind

A long list's pages lie in other slots than its head, so a restore's shard could skip no part. A range now writes its plain keys, its heads and its pages to separate parts. A shard of the same namespace reads its own keys and heads, and then all pages, of which it keeps those of its heads.
The check of long lists reads no index of plain keys. Another namespace has other ids, so there each shard still opens every part, on four threads.

## On quiet cores

These ran on eight cores that had no other work, of a machine whose other cores were overloaded. Servers, command and load shared them. The builds had no LTO, and the stores were in memory. Each figure is one run of a million keys, at f = 1 with a `mixed` liar.
Plain puts did 178,000, 196,000 and 142,000 a second in the three runs, with nearly the same code.

| Build | Restore: keys/s | Command's µs, and the servers' | Share of its run's plain puts | Backup: keys/s |
|---|---|---|---|---|
| The one above | 82,000 | 26.1, 31.0 | 46% | 263,000 |
| Parts are parsed on four threads, four scans check, and a checkpoint drains no writes | 101,000 | 25.8, 31.1 | 51% | 229,000 |
| The check goes by the lists, no table of digests is made, and the loader builds no certificates | 129,000 | 18.3, 27.1 | 91%, or 66% of the best run's | 254,000 |

So the backup's gap had been the crowded machine. A group now has four threads, and not three. Its copying hardly changed between the three.

### A check with no gets

A restore ends by showing that nobody else has written. That scan was a quarter of its time. The loader now notes the fingerprint of each of its own writes, and the scan leaves out a key that 2f+1 finished lists show with just that.
Any later saved write is on 2f+1 members, so an honest one among those would show it. Every other listed id is got and compared, as before, so a liar can only bring the gets back.

| Option | Verdict |
|---|---|
| A keyed sum of each slot's fingerprints, with no table | Long lists have pages in every slot, so in a wallet no sum would match |
| Check while putting | A key that is changed after its check would pass |
| **A table of ids and fingerprints, on disk** | Chosen. It takes about 60 B a key |

The table of digests is then needed only for a key that is got, so a restore into a new namespace makes it at the first such key, with one more reading of the backup. An overwriting restore puts an equal key again, where it read and rewrote it. That lets the lists confirm it too.

### Restore points

At f = 1, with a liar, a round trip of 5 ms and 40,000 puts a second, the hold took two rounds and **the longest gap between two puts was 86 ms**. The p99 over 55 s, with one point and the first round of another, was 44 ms, and about 35 in the seconds before the backup.
That point took 23 s and twelve rounds, since its gets are paced to about 85,000 a second, and each round has the writes of the last.

A round went through the ids in order with one window, so it read one group at a time. Each group now has a window, and a window keeps its size when the hold makes it hurry, where it began again at 256.
On fifty groups of four, with a liar each and 2,000 puts a second, a point took 0.5 to 1.5 s, and the longest gap was 106 ms. The old code was not timed there.

### On a machine of their own

These had 16 cores, f = 3, three liars, 1.5 million keys of 300 B and the stores in memory. The builds ran in turn, three times each. The first is from before this section's changes, and the second has other work on the client and the replica too.

| | Before | After |
|---|---|---|
| A backup, thousand keys a second | 233, 361, 364 | **369, 387, 384** |
| A restore | 107, 95, 97 | **119, 123, 123** |
| Plain puts | | 115, 124, 114 |

So both rates meet their targets there. The backup took 8 µs a key, and the servers 10. Live puts' p99 was 49 to 50 ms beside nothing, and 51 to 63 beside the backup. No second size was run, and no store was cold.

### What is left

- **A point on saturated cores comes late.** At f = 3 with three liars, 40,000 puts a second filled the eight cores. The first round then got 35,000 keys a second, after waiting 9 s for its lists, and no point came in 44 s. Gets hurry only after a later round has failed to shrink. So the targets for points are shown only at f = 1.
- **A backup** on the eight cores at f = 3 with three liars did 160,000 to 183,000 keys a second over 600,000 keys, of which a fifth of the time was its start. It used 10 µs a key, and the ten servers 15, on the same eight cores. Half of the command's time is the client's gets, 14% the listing, and 6% age's zeroing of its buffers. A restore did 51,000 there, which is 69% of plain puts.
- **A restore** still reads the backup once before it writes, and lists every key afterwards. Neither shrinks as puts get cheaper.
- **Live puts beside the copying of ranges**, on the eight cores, had a p99 of 27 to 68 ms, against 2 to 4 without it, since the backup took most of the servers' cores.

## Steps on many groups

`backup --follow` added no step in a run with two billion keys on 48 groups, at 40,000 writes a second. It had three faults.

### The first shard's main thread was full

It took in 36,000 to 65,000 changed keys a second, so each round was about half of the last, and none got below 220 ms. Its profile had the table's temporary files, and the decoding of their rows.
The table had been tuned for a first round that is far longer than the rest. With rounds that halve, its rules were at their worst.

| Waste | Change |
|---|---|
| A run was merged once the newer ones had a sixth of its rows. So each early round rewrote all, and a late one did too, for 3 s, just as the hold came within reach | A long run waits until the newer ones have twice its rows, and a short one until they have half. The search for a changed id is bounded over all runs together |
| An id that fewer than 2f+1 members have listed anew is looked up, which read and decrypted 32 KiB | Blocks have 2 KiB, and grow to 32 KiB between a run's first 128 MiB and 2 GiB, so their index takes only a few MB more |
| To find a few rows at risk, it decoded all rows of their blocks, and took those again that an earlier round had taken | A row's support comes first, and is all that is read |
| Each millisecond of a wait for lists went through the classes of all groups, once for each group | Classes are kept by group |

Both builds ran at the same time from the same point, on 16 groups of four with one liar, beside up to 45,000 puts a second. They had no LTO, the files were in memory, and the machine's load was over 100. This is one run, and the four changes were not timed apart.

| A step whose first round had 1.12 million keys | Before | After |
|---|---|---|
| The main thread's CPU until the last round, user and kernel | 8.4 + 3.3 s | 4.6 + 1.4 s |
| Gets in all rounds, and that CPU for each | 2.30 million, 5.1 µs | 1.99 million, 3.0 µs |
| The longest pause between two rounds | 2.8 s | 0.7 s |
| From the start to the point's instant | 42 s | 31 s |
| The main thread's CPU for writing the step afterwards | 7.1 s | 7.3 s |

In an earlier pair the old build merged for 2.6 s after a round of 64 ms, and missed its hold, while the new one added its point. The profile is now flat.
The rolls' share of `max_ids` was left alone, since a larger one costs memory for each group.

**The large run has not been repeated.** There the lists alone took 55 to 110 ms of a late round, and a hold needs two rounds or more in 230 ms. So it may still miss its holds. The next thing to try is to review and get each group on its own thread.

### A missed hold threw its work away

The next try had all changes since the last step again: 1.3, 2.5 and 4.6 million keys. The rounds now stay, with their lists' cursors, and the next try goes on from there.
To the copy that is only a long pause between two rounds, so no rule changes. A point still follows its ranges, since its instant is the start of its last round. Each try has one hold, as before.

| Option | Verdict |
|---|---|
| Run rounds until the next hold is due | Busy keys would be got and stored many times, and the job could not look after its ranges meanwhile |
| **Rest, and go on when the next point is due** | Chosen. A try then has only the changes since the last try |

The temporary file keeps each write that was got, so after 30 misses it begins anew.

### A first floor of zero

One group had a lagging honest member beside three liars, so fewer than 2f+1 claimed a watermark, and the first step began to copy its 42 million keys as changes. No higher floor is safe then.
A first mark now asks again, for up to 35 s, while a slot's floor is over a minute below what f+1 members claim. Liars can cause that wait only if the honest members' claims differ so much, or one is missing. A longer lag remains a known issue.

### What a kill costs

A kill lost all of the eleven ranges in flight, as designed. But a thread's first range had 16 slots, which at that size is eight million keys and not two seconds. It now has one.

## The release: 9cae0601

`bench/backups` ran once, with f = 3, three `mixed` liars, 300 B values and the stores in memory, on eight cores of a machine whose other cores were busy. Plain puts did 86,000 a second.

| Keys | A backup beside 2,000 puts a second (the target is 250,000) | Its memory | A restore (the target is 80% of plain puts) | Its memory |
|---|---|---|---|---|
| 300,000 | 136,000 keys a second | 404 MiB | 56,000, or 65% | 506 MiB |
| 3,000,000 | 213,000 | 570 MiB | 84,000, or 98% | 666 MiB |

Twenty million keys were not run, since ten copies need 130 GB. Live puts' p99 went from 16 ms to 29 and 38 beside the backups.

**Points miss their target at 40,000 puts a second** on those eight cores, which also ran all ten servers and the load. With a round trip of 5 ms and a point due each 20 s, one point was added in a minute. The puts' p99 rose from 81 to 979 ms, and their longest gap from 120 to 317 ms. None failed.
