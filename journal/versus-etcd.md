# Four times etcd, not five

The aim was 5x etcd's operations per CPU-second on five gets to one put, and 2x on puts. The result is 3.5 to 4.0x and
1.3 to 1.6x through the library (docs/performance.md). This is where the rest goes.

## The yardstick moved

The estimate before any code put etcd at 231 µs an operation, so 5x meant 46 µs. With a lean gRPC client, 8,192 requests in
flight and an idle machine, the same build of etcd takes 107 to 114 µs, so 5x means 21 to 23. Quorate takes 29 to 31.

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

## What is left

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

Not tried, in order of promise:

1. A replica that has missed a batch lists that stretch of all nine feeds in full. Listing only the batches that it missed
   would remove most of what liars cost.
2. Letting garbage reach the disk budget (about 900 B a key against 782 now) should halve compaction.
3. A compare-and-swap reads its base twice at every replica, for the version alone. Sending the base's digest would let
   the index answer. That matters most once the data is larger than memory.
4. Reads of the log block the event loop. They are started together when the cache is cold, but that is unmeasured.

Inside the latency budget the ratio is only 1.2x, because batches are small. An fsync, a signature and a packet are then
each shared by a handful of operations.
