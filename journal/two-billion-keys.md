# Two billion keys

## The question

The largest run had 100 million keys. Does a cluster that holds two billion, with 300 B values and three liars in each group, serve 200,000 reads and 40,000 writes a second, and with what p99?
How long does a provider's return take, and a sharded backup with its first restore points, and the restore of a part? No one machine can say, since ten copies take 13 TB.

[bench/README.md](../bench/README.md#two-billion-keys) has the commands.

[The run](#the-run) answers it. The sections before that are the plan.

## The smallest cluster

The machines that can be had have 32 GiB of disk whatever their size, and 4 GiB of memory a core. So the disks set the number of servers, and each gets one core.

| | For each key | With 40 million keys | A server has |
|---|---|---|---|
| The store, written once | 647 B, by the second million of a store | 25.9 GB | 34 GB, less its system |
| Half an hour of the load's writes, and the reserve | | 1.5 GB | |
| The index | 50 B | 2 GB | 4 GiB. A replica refuses new keys from 50 million on, and warns from 40 |

That makes **50 groups, or 500 servers**. With 40 groups both limits would be passed. Values of 200 B take 544 B, and would need 23 GB in all. No slack is kept, and nothing is overwritten before the load, so compaction needs only the reserve.
About a twentieth of each store fits in the page cache, so nearly every get of a cold key reads the disk.

The backup takes about 360 B a key with its indexes, which is 720 GB. Fifty callers' machines hold 14 GB each. They have four cores, since a write cost a caller 49 µs [on such machines](where-the-time-goes.md), with their tunnels.
One more machine has eight cores, and adds the restore points. That is 708 cores.

| Phase | Minutes | From |
|---|---|---|
| Starting the machines and the servers | 10 | |
| Writing the keys | 13 | A server took 14 µs a write, and a caller 49 |
| The peak, through the library and through gateways | 4 | |
| The backup and two points, under the peak | 14 | A guess of 70,000 cold gets a second for each group |
| The restore of three million keys | 3 | |
| The outage and return, and the sample | 7 | |

Those 51 minutes are 600 core-hours.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Who makes the load? | Gateways that use every group, or library clients that each keep to one | The latter, with gateways as a short extra. A request costs such a server [about 300 µs](many-groups.md), whatever it holds. Fifty clients that each spread 4,800 calls a second over fifty groups send each alone, which would take nearly all of the servers' cores. A deployment of forty servers has no such problem |
| How does a client find its group's keys? | A table, or drawing until it meets one | The latter, past ten million keys. The table needs two billion hashes in each process. Drawing takes fifty for a call |
| How do the backup's shards share a directory? | A network file system, or a relay | The relay, since no disk holds the backup and the machines have no such file system. The first shard gets the others' signed ranges, and files of the right lengths in place of their parts |
| Which provider fails? | One of the liars', or another | The liars'. Any other would leave a group with more than f faults. They return honest, so that the time to catch up is a real replica's |
| How are all keys checked? | | The backup reads each, and its counts must add up to two billion. Each caller also gets 40,000 keys of all groups, and checks that each is whole and is that key's. An overwrite that was lost shows only to the machine that made it |

## What the preparation found

| Finding | What was done |
|---|---|
| The first point read the index of every part, to check long lists. That is 50 GB on one thread, and no machine would have had it | Heads and pages have [parts of their own](speed-of-backups.md#parts-by-kind), and only those indexes are read |
| Each shard of a restore read the whole backup twice | In the same namespace it reads only its own ranges |
| A step got its keys in the order of their ids, with one window. Slots are dealt to groups in runs, so fifty groups were read one after another, also during the hold | Each group has a window, and all are read at once |
| A shard had threads for all groups, and not for those of its slots | It counts its own |
| The generator had at most 2^30 keys, and each process wrote to all groups | Both were lifted |
| A load of the keys that stalled for 15 s lost all of its work, and so ended the run | It goes by tenths, and tries each three times. So does a shard |

## The rehearsals

| Size | Result |
|---|---|
| Two groups of ten with three liars each, and 400,000 keys on each server, which is a hundredth of a server's share | Every step passed. A hundredth of the whole would need 130 GB |
| Fifty groups of four, on three crowded cores | Starting, the keys and the load passed, and so did the first shards. The rest starved, and was stopped |
| Fifty groups of four on eight quiet cores, step by step | Points with holds of about 100 ms, a whole backup, an overwriting restore of a shard, a sample and an export passed. The outage was not run there |
| A load over two billion indexes, with no keys written first | No error, and no wrong answer |

Nothing was rehearsed on a cold store or on slow tunnels, so the backup's minutes are a guess. A point needs two quiet rounds of all fifty groups within 230 ms. If it never gets them, the step `point` adds one with longer holds.

## The run

It ran once, on 4ffba7d4, and took 655 core-hours. The plan met two limits. A machine had 24,495 MiB free, so 300 B values needed 60 groups, and a cluster of those 661 machines was refused, since at most 500 could be had.
So **the values had 200 B**, on 48 groups. The 480 servers had one core each, except that 48 of them had five and also ran a caller. One more machine, with eight cores, ran the backup's first shard.
The machines were shared virtual AMD EPYCs about 2 ms apart, whose packets go through tunnels on their own cores. Their hosts took up to 61% of a server's time.

Each server held 41.5 or 42 million keys, in 553 B of disk and 49 B of index each. Its process had 2.2 to 2.4 GiB, and the page cache held a fifteenth of its store.
The load was the wallet mix at Zipf 0.99, in an open loop through the library, with each caller keeping to one group. It had no payments. The step through gateways was left out for lack of budget.

| Phase, at 240,000 calls a second beside three `mixed` liars in each group | Gets' p50 and p99, ms | Puts' | Longest gap | Calls checked |
|---|---|---|---|---|
| The peak, for 50 s | 6.8, 29 | 17, 47 | 115 ms | 14 million |
| Beside a backup whose shards read from their own providers at first, for 689 s | 17, 139 | 30, 102 | 240 ms | 166 million |
| Beside a backup that read from all, for 723 s | 16, 79 | 30, 87 | 246 ms | 174 million |
| A provider's 120 servers killed for 90 s and then back, over 266 s | 7.0, 44 | 17, 73 | 447 ms | 65 million |

**No call failed, and no answer was wrong.** Those are the keys that are not hot, whose p99s differ little. The last row's p99 is over the whole phase, and its p99.9 was 332 ms for gets.
The provider that was killed held 120 of the 144 liars, which came back honest. The backup of the slowest few groups was still running then.

| Step | Result |
|---|---|
| Writing the keys | 822 s, or 2.4 million a second. One caller stalled once for 15 s, when an honest member fell silent beside three liars. That was not traced, and its tenth was written again |
| The provider's return, as after a reboot | Each server opened its 42 million keys, caught up and voted in 14 to 31 s, with a median of 20 |
| The backup's ranges, on 48 machines under the load | 508 to 914 s, or 45,000 to 82,000 keys a second for each group. The servers' one core was busy with cold reads of 4 KiB. The counts added up to exactly 2,000,000,000, in 540 GB with the changes |
| Restore points under the load | **None.** See below |
| A point once the load had ended | 15 million changed keys in 313 s |
| The restore of a shard to that point | 2,929,259 keys, written and checked in 103 s, of which 41 went before the first write. One provider was gone by then |
| A sample of all keys, read across machines | 1,488,048 gets, with no error and no wrong answer |

No disk could hold the backup, so each caller freed the blocks of its parts a minute after writing them. Only the first shard's parts and the changes were read again.

### What it found

- **`backup --follow` added no step at 40,000 writes a second.** Its main thread took in 36,000 to 65,000 changed keys a second, with over half of its time in the kernel, on temporary files. So each round was half as long as the last, and they levelled off at 220 to 500 ms, which no brief hold covers.
  A missed hold threw the step's work away, and the next attempts began with 1.3, 2.5 and 4.6 million keys. [The speed of backups](speed-of-backups.md) says what was done about that.
- **The first backup was abandoned.** It began two minutes after the keys were written, when one group still had an honest member with no watermark. With three liars, that group's floor was zero, so the first shard set out to copy all of its 42 million keys again as changes, and its disk would have filled. Twelve minutes later every floor was recent.
  The first guess was that lagging members listed their repairs as changes. Decoding the first step's floors showed otherwise.
- **A shard whose configuration named a provider read about half as fast,** since two or three members then serve all values. Shards at the liars' provider were twice as fast as the others, because they had given up on those members.
- **A killed shard lost every range in flight,** which was about a tenth of a caller's share, and not one range. All that were killed resumed.
