# Figures that the manual had up to 0.4.1

The manual has only the present release's figures, so these moved here. [Those from separate machines](figures-of-0.2.0.md) have their own entry.

The costs at saturation are for release 0.4.0. The other figures are for earlier releases, whose writes took another path, and for 0.3.0 unless they name another. Their gateways had [unordered pipelines](../docs/gateway.md#unordered-pipelines).

Every process of a run shared one machine: 32 virtual AMD EPYC cores and one disk, on a shared host whose speed can move by a
third within minutes. [Separate machines](figures-of-0.2.0.md) has the 40-server deployment, overload and scaling.
[Benchmarking](../docs/performance.md) explains the scripts.

The group has ten replicas (f = 3), three of them `mixed` liars. fsync and TLS are on, and values have 300 bytes unless a row says otherwise. CPU counts replicas,
gateways and clients. Each cell is the range of three runs, in which Quorate gave no wrong answer and no error.

## Cost at saturation

Each load of [`quorate-lab bench`](../docs/performance.md) ran on 8 cores for 5 s, after 2 s of warm-up, in the order of the table. There were 500,000 keys, two client processes, two gateways, and 8,192 operations in flight unless a row says otherwise.
The two releases ran alternately.

| Load | Operations a CPU-second | In 0.3.0 | Operations a second | Bytes sent for each |
|---|---|---|---|---|
| Puts, uniform | 10,200 to 10,800 | 14,000 to 19,700 | 75,900 to 79,300 | 6,430 to 6,800 |
| The same through gateways | 7,240 to 9,140 | 4,990 to 5,200 | 55,000 to 66,800 | 8,210 to 8,860 |
| Gets and swaps, one to one, uniform | 13,500 to 18,100 | 9,760 to 10,700 | 101,000 to 130,000 | 4,050 to 4,340 |
| The [wallet mix](../docs/performance.md) through gateways | 18,800 to 19,900 | 17,300 to 20,100 | 129,000 to 136,000 | 2,980 to 3,330 |
| The same on 1,000 unpipelined connections | 6,390 to 9,240 | 5,920 to 7,780 | 44,500 to 62,800 | 3,610 to 4,270 |
| Gets, uniform, through gateways | 75,300 to 101,000 | 91,400 to 103,000 | 378,000 to 491,000 | 1,120 to 1,140 |
| Gets, uniform | 104,000 to 120,000 | 116,000 to 129,000 | 432,000 to 490,000 | 767 to 778 |
| Transfers through gateways, 512 in flight on 100,000 accounts | 671 to 820 | 414 to 458 | 4,530 to 5,200 | 49,900 to 63,300 |

Each replica has a 64 MiB value cache, which helps only the keys that fit in it. In every row the data fits in the page cache.

## Each kind of call

`DURATION=1 RUNS=5 WIDTHS=1000 SIZES="300 16384 1048576" CONNECTIONS=100 bench/interfaces` uses one client process. "Alone" is the p50 of one
call at a time, and the rate is that of a closed loop.

| Call | Library: alone, ms | Calls a second | Gateway: alone, ms | Calls a second |
|---|---|---|---|---|
| Get, absent | 0.33 to 0.38 | 647,000 to 729,000 | 0.46 to 0.49 | 332,000 to 423,000 |
| Get, 300 B | 0.35 to 0.38 | 204,000 to 246,000 | 0.52 to 0.56 | 165,000 to 185,000 |
| Get, 16 KiB | 0.43 to 0.48 | 27,200 to 28,400 | 0.52 to 0.64 | 19,600 to 24,100 |
| Get, 1 MiB | 3.07 to 4.32 | 453 to 557 | 4.19 to 5.44 | 372 to 473 |
| Multi-get of 1,000 | 4.42 to 5.09 | 211 to 266 | 5.31 to 6.82 | 153 to 208 |
| Put, 300 B | 2.32 to 2.72 | | 3.22 to 3.95 | 31,300 to 41,500 |
| Put, 16 KiB | | | 3.73 to 5.22 | 2,220 to 2,650 |
| Put, 1 MiB | | | 36 to 73 | 16 to 49 |
| Five gets to one put, on 100 unpipelined connections | | | | 28,400 to 33,600 |

These runs are too short for puts of 1 MiB to settle. On a new cluster and after two seconds of warm-up, a gateway makes 35 to 39 a second.
Since 0.4.0, the library's put is the same update as a gateway's. Its lone call was timed with `bench/cpu`, and its other cells have not been measured.

A new cluster starts in 0.11 to 0.16 s. From a cold process, `quorate put` and `quorate get` each take a median of 12 to 15 ms.

## Transactions and hot keys

`DURATION=2 PARTS=rate bench/transfers` runs transfers, which are transactions on five keys.

| Transfers | Library | Gateways |
|---|---|---|
| Alone, ms | 7.2 to 8.8 | 7.3 to 8.0 |
| A second, with 512 in flight | 3,500 to 3,900 | 3,510 to 4,310 |
| A second, with 512 in flight to one account | 3,700 to 4,590 | 4,170 to 5,230 |

`DURATION=1 WRITERS=1000 CASES="increment-processes increment-clients" bench/hot-keys` releases 1,000 increments of one key at once. They are saved at 404 to 451 a second if each has its own client,
and at 5,240 to 8,550 if they share 50 clients. With `CASES=put-clients`, 5,000 puts from separate clients take 12.2 to 13.5 s.

## Bulk work

`SIZES=200000 STEPS="export backup rotate restore" bench/bulk` times each command on 200,000 keys, with no other traffic.

| Command | Keys a second |
|---|---|
| `import` | 44,800 to 49,100 |
| `export` | 48,800 to 150,000 |
| `backup` | 54,300 to 152,000 |
| `restore` | 48,700 to 57,000 |
| `namespace rotate` | 14,800 to 16,900 |

## Beside etcd

These figures are for release 0.2.0. Its puts took about half of the CPU that they take today, so they overstate every column of Quorate.

```sh
DURATION=3 WORKLOADS="get-put-uniform put-uniform" ETCD_CONCURRENCY="2048 8192" QUORATE_CONCURRENCY=8192 \
    bench/versus-etcd "$(bench/fetch-etcd)"
```

Both stores are saturated, on 8 cores with a million keys. For these runs, the script's 30 s of unreported load was cut to 8 s.
etcd 3.5.16 has three members, no TLS and no compaction. It is shown at its cheaper concurrency, which is 8,192 for the mix and 2,048 for puts.

| Operations a CPU-second | etcd | Library | Gateways | Ratio of medians: library | Gateways |
|---|---|---|---|---|---|
| Five gets to one put, uniform | 8,310 to 9,040 | 43,200 to 48,700 | 39,600 to 47,300 | 5.6 | 5.0 |
| Puts, uniform | 5,270 to 5,380 | 19,200 to 19,700 | 17,400 to 19,700 | 3.6 | 3.5 |

## Collections

`bench/collections` gave these figures through the gateway, for one key with entries of about 22 bytes, with f = 3 and three liars. Each cell is the range over the kinds and over two runs, on two cores of a busy machine.
[The journal](collections.md#figures-by-kind-through-the-gateway-and-the-library) also has those of the library, and of Valkey, which was faster in nearly every case.

| Key | Read, ms | Write, ms | 50 writers, a second | A pipeline of 500, a second |
|---|---|---|---|---|
| A string | 0.57 to 1.2 | 7.8 to 8.8 | 3,100 to 3,600 | 46,000 to 53,000 |
| Any collection of 10 or 1,000 | 0.66 to 2 | 5.6 to 26 | 1,100 to 3,600 | 25,000 to 67,000 |
| A hash, set or sorted set of 40,000 | 3.5 to 10 | 40 to 76 | 250 to 630 | 5,700 to 13,000 |
| A queue of 40,000, pushed and popped | 1.7 to 2.6 | 8.1 to 22 | 1,100 to 2,300 | 9,700 to 21,000 |
| A list of a million, appended to | 1.6 to 2.6 | 9.7 to 14 | 790 to 2,300 | 14,000 to 23,000 |

## The store

These are single runs on a busy 32-core AMD EPYC virtual machine, on ext4, with uniform keys.

| What | Figure | Command |
|---|---|---|
| A million 300 B values, half of which are then dropped | 49 B of index a key, and 586 B of disk once loaded. The drop takes 3.1 s and 2.0 CPU-seconds, and halves the log and the index | `cargo run --release -p quorate-store --example measure -- DIR` |
| Opening 500 million keys, from summaries alone, on two cores with a cold cache | 147 s, 212 CPU-seconds, and 25.4 GB of memory at the peak | `DIR=new KEYS=500000000 cargo test --release -p quorate-store --lib scale -- --ignored --nocapture` |
| 50 million 8 B values on tmpfs, half of which are then dropped | 52 B of memory a key. The drop takes 120 s and 62 CPU-seconds | The first command, with `--keys 50000000 --value 8 --batch 256 --commit 4096 --rounds 0` |
| A group of four with ten million such keys, on three cores and with no load | A replica votes 1.5 s after a restart, and 5.5 s after the upgrade from 0.3.0, whose comparison then takes 86 CPU-seconds. A rebuild takes 157 s. [The journal](large-store.md) extrapolates | `EARLIER=DIR bench/large-store` |
| Pages of 4 KiB read in a group of ten that has no value in memory | 1.1 for a get | `bench/cold-reads` |

Opening takes longer when the log holds garbage, since it reads the entries of superseded records too. `bench/capacity` measures a running replica
under a memory cap, and [the journal](storage-engine.md#a-replica-with-little-memory) has its results.

## The peers and the floor

These were taken before the speed work of 0.5.0, as medians of three or more alternating runs on eight cores, with 300 B values and 200,000 uniform keys. The Quorate here is 0.3.0.

| A CPU-second (and a second) | Five gets to a put | Five-key transfers |
|---|---|---|
| Quorate's gateways, pipelined | 22,500 (134,000) | 580 (3,300) |
| etcd 3.5.16, three members | 7,900 (57,000) | 1,470 (10,200) |
| Valkey 9.1, two replicas, pipelined | 177,000 (354,000) | 13,800 (31,000) |

etcd and Valkey ran without TLS, and etcd without compaction. Valkey synced every write, each pipeline waited for one replica's sync, and its transfer was a Lua script.

The floor is a throwaway model of ten replicas and two clients, with all the TLS, hashing, sealing, signing and fsyncs of the fault-free path. It has no liars, hot keys, cold reads, repair or compaction, and its batches are always full, with 64 writes or, on the 1,000 connections, 16.
A gateway's floor adds what a Redis hop cost on Valkey with no log: 2.3 µs a command if pipelined, and 23 if not. The transfer's floor assumes five writes, where the protocol makes ten.

| Load | The floor, operations a CPU-second |
|---|---|
| Get, gateways | 198,000 |
| Put, library | 42,600 |
| `SET`, gateways | 36,000 |
| Wallet mix, pipelined | 98,000 |
| Wallet mix, 1,000 connections | 25,000 |
| Transfer | 7,400 |
