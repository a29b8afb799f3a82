# The cost of an operation, beside etcd

The aim was 5x etcd's operations per CPU-second on five gets to one put, and 2x on puts. The first result was 3.5 to 4.0x
and 1.3 to 1.6x through the library, with 2,048 operations in flight. `a3a62e7` made 4.1 to 4.7x
and 2.3 to 2.7x with 8,192 in flight, and 3.1 to 3.9x and 1.5 to 2.2x with 2,048. So the ratio gained from deeper queues, and on
puts from a slower etcd too, which made 5,100 to 5,900 a CPU-second against 6,300 to 7,800 at first. This is where the rest goes. [The last round](#a-last-round) left it near 4x.

## The yardstick moved

The estimate before any code put etcd at 231 µs an operation, so 5x meant 46 µs. With a lean gRPC client, 8,192 requests in
flight and an idle machine, the same build of etcd takes 107 to 114 µs, so 5x means 21 to 23. Quorate took 29 to 31.

For a while it looked met. On a machine busy with compilers etcd did 5,236 operations a CPU-second, and Quorate, minutes
later on a calmer one, 28,490. Figures from different loads can't be divided. Both now run back to back on an idle machine.

## What was tried

Short runs, one each, on 8 cores with a million keys and three liars, under changing background load:

| Step | 5:1 uniform, per CPU-second | Puts |
|---|---|---|
| The log engine, index lookups overlapped in bursts, and hedges that wait | 18,794 | |
| A smaller state for each read, and 2 KiB blocks in the log | 20,306 | 7,401 |
| Receipts in place of per-record repair (repair-receipts.md) | 24,306 | 12,702 |
| The same build, on a nearly idle machine | 28,490 | |
| The same, with no liars | 41,931 | |
| Longer batching timers, with liars (batching-and-hedging.md) | 27,420 to 31,415 | |

The 12,702 was from the first 4 s after loading, before compaction had work to do. Sustained, it is about 10,000.

## What was left

A profile of sustained uniform puts, as shares of all 8 cores:

| Share | Where |
|---|---|
| 37% | Seven honest event loops. A fifth of that is the index, a sixth the kernel, 8% SHA-256 and 3% Ed25519 |
| 24% | The three liars' loops and the load generator. Over a third of that is liars repairing what they dropped |
| 17% | Compaction, to hold the disk near 1.5 times its data. etcd is not compacting in this benchmark |
| 10% | The client |
| 9% | Writing commits |

Signatures, the expected cost, are small at these batch sizes. Most time goes on waits for memory: ten replicas share 8
cores and one cache, and each touches an index cell, a set and the page cache for every write. A put is done ten times
over, against etcd's three.

That profile led to [cheaper repair](repair-receipts.md), [less compaction](compaction.md) and
[reads that don't block](cold-reads.md). Inside the latency budget the ratio was only 1.2x, because an fsync, a signature and
a packet were each shared by a handful of operations. That led to the [beat](beat.md).

## The profile is now flat

Five gets to one put on uniform keys, saturating 8 cores, before the last step below. Shares of busy time:

| Share | Where |
|---|---|
| 38% | Seven honest event loops: a sixth is `pread` of values, a seventh the store's own code, 9% the allocator, 4% Ed25519 |
| 23% | The liars' loops and the load generator |
| 23% | The clients' threads, mostly cache misses in the state of 2,048 rounds each |
| 11% | Writing commits |
| 4% | Compaction |

No function of ours passed 3%. What was tried on it, in single runs of 2 or 3 s with 200,000 keys:

| Tried | Operations per CPU-second, without and with | Kept |
|---|---|---|
| Rounds stored in the order of their ids, with their answers inline, and requests encoded 16 operations at a time | 33,347 and 37,081; 38,282 and 38,094. The client's share fell from 7.6 to 6.7 µs | Yes |
| jemalloc, with huge pages | 27,711; 26,956. On a second machine 26,253; 23,515 | No |
| glibc's allocator, with huge pages | 27,711; 23,323 | No |
| mimalloc never giving memory back | 27,711; 27,580 | No |
| Fat LTO and one codegen unit | 27,711; 28,911. On puts 9,061; 7,513. Both gaps are within the noise | No: it lengthens every release build |
| No huge pages | 24,373; 21,215 | Only in an open loop's generator |

The guess behind the other allocators was that mimalloc's 6% is cache misses, since it walks a whole page of free blocks before
it reuses one. Those that reuse the last block first did no better.

`panic = "abort"` was not tried: one connection's panic would end a whole gateway.

## A last round

Builds ran side by side on separate sets of 8 cores, which cancels most of the host's noise. Five gets to one put, uniform keys:

| Step | Operations per CPU-second |
|---|---|
| Before | 18,000 to 21,800 |
| [Later hedges, and one source for each key's value](choosing-replicas.md#hedges-under-a-queue), a smaller state for each read, and more overlap in the index | 18,800 to 23,800 |
| And a client fetches its next 24 rounds into the processor's cache | 21,200 to 25,400. The client's share fell from 14 to 12 µs |

[Alternating on a calm machine](baseline.md#the-final-build), all of that was worth 14% on uniform keys, and nothing on the wallet mix.

The profile is as flat as before. Through gateways on Zipf keys, the honest event loops take 35% of busy time, the liars and the generator 23%, the
clients' threads 21%, commits 11% and the gateways' connections 8%. No function of ours passes 2%. On uniform keys, reading values takes about 10%, the index 8%,
compaction 8% and new pages for the page cache 5%. These were estimated from that, and not built: a cache of values in the process (3 to 5%), second
answers to reads of hot keys (6%), and boxing large replies (1%). Together they would not make 5x.

**The benchmark's order had biased it both ways.** The library's first row ran before compaction had any work, and the gateways' first row ran straight
after the library's puts. There the servers sent 1,562 bytes an operation, against about 900 in a steady state, and made 27,606 operations a CPU-second, against
31,500 to 35,700 in five runs by themselves. The script now starts compaction first, and runs the puts last. That lowered the library's figure and raised the gateways'.

Two runs on another machine are not in [the table](figures-of-0.1.0.md#beside-etcd). Ratios with 8,192 in flight, for the library and the gateways:

| Run | 5:1, Zipf | 5:1, uniform | Puts, Zipf | Puts, uniform |
|---|---|---|---|---|
| The old order, with etcd only at 2,048 | 4.8, 3.6 | 5.4, 5.0 | 3.2, 3.6 | 3.1, 3.2 |
| The new order, on a busy host | 4.8, 4.3 | 4.2, 4.0 | 2.0, 1.9 | 2.8, 2.4 |

On that busy host one group missed the budget at every rate, with a get p99 of 16 ms at 60,000 a second. The series was stopped there, and made again on a calmer machine.

## Stalls from huge pages

A profile at 120,000 a second showed a client's thread clearing pages for over 100 ms on end. On this virtual machine, touching a
fresh 2 MiB page takes **5 ms**, against 76 µs once the host has backed it. mimalloc asks for huge pages, so any growth of a heap
stops its thread for a get's whole budget. The backlog then needs more memory, and the stall feeds itself.

Without huge pages, p99 at 60,000 a second fell from 9.2 to 5.3 ms for gets and from 15 to 10 for puts, in one pair of runs. But
a saturated cluster lost 13%. Servers keep them, since their heaps mostly stop growing. The generator's log never does, so in an open
loop its processes go without. `MIMALLOC_ALLOW_THP=0` turns them off for a server.

## The host moves too

One build gave 32,448 operations a CPU-second on one day, and 25,000 to 26,000 on another. Another went from 27,131 to 37,081
in nine minutes. Only runs that alternate can be divided.
