# Two billion keys

## The question

The largest run had 100 million keys. Does a cluster that holds two billion, with 300 B values and three liars in each group, serve 200,000 reads and 40,000 writes a second, and with what p99?
How long does a provider's return take, and a sharded backup with its first restore points, and the restore of a part? No one machine can say, since ten copies take 13 TB.

[bench/README.md](../bench/README.md#two-billion-keys) has the commands.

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
