# Against the first whole version

The tag `baseline` (`dcf97990640eac1789b62be1a1708aecf687a1cc`) is the first version that served the wallet mix end to
end. It stores records in RocksDB. This compares it with `d273017`, which has the log store and the later work on
batching, hedging and repair.

## Method

The builds took turns, `baseline` first, three runs each, and no run was dropped. The machine had 32 virtual AMD EPYC
cores and one disk, on a shared host. In no run did its cores wait more than 0.7 s in all for the host's. Each run had
a new cluster, with everything pinned to 8 cores. Each build used its own load generator.

```sh
taskset --pid --cpu-list 0-7 $$
quorate-lab cluster --dir q --faults 3 --gateways 2 --liars 3 --attack mixed &
bench="quorate-lab bench --dir q --keys 300000 --run-id 1 --processes 2"
$bench --preload only
bench+=" --preload done --duration 6 --concurrency 2048"
$bench; $bench --via gateway; $bench --workload workloads/put-uniform.toml
```

## Every run

No run had an error or a wrong answer. p99 is in ms, for keys that are not hot, then for hot ones. The loop is closed,
so most of it is queueing.

| Load | Build | Run | ops/s | Per CPU-second | Get p99 | Put p99 | Swap p99 | Lies told |
|---|---|---|---|---|---|---|---|---|
| Wallet, library | `baseline` | 1 | 51,164 | 6,593 | 70, 121 | 123, 123 | 236, 358 | 58,816 |
| | | 2 | 40,414 | 5,191 | 89, 184 | 137, 136 | 311, 406 | 66,191 |
| | | 3 | 39,432 | 5,062 | 97, 142 | 177, 172 | 324, 389 | 29,153 |
| | `d273017` | 1 | 136,553 | 19,724 | 22, 28 | 49, 49 | 76, 131 | 58,495 |
| | | 2 | 145,506 | 20,921 | 21, 28 | 53, 52 | 70, 109 | 80,575 |
| | | 3 | 137,947 | 20,099 | 20, 27 | 47, 48 | 73, 117 | 90,529 |
| Wallet, gateways | `baseline` | 1 | 38,628 | 5,154 | 148, 155 | 223, 228 | 432, 434 | 34,119 |
| | | 2 | 47,377 | 6,410 | 86, 86 | 152, 164 | 222, 258 | 66,100 |
| | | 3 | 44,859 | 6,016 | 76, 76 | 89, 93 | 214, 217 | 41,190 |
| | `d273017` | 1 | 108,905 | 16,275 | 29, 29 | 44, 45 | 177, 181 | 44,664 |
| | | 2 | 106,992 | 15,700 | 30, 30 | 44, 47 | 250, 241 | 48,704 |
| | | 3 | 96,038 | 14,116 | 32, 32 | 45, 48 | 305, 307 | 58,145 |
| Uniform puts, library | `baseline` | 1 | 15,327 | 1,949 | | 311 | | 3,444 |
| | | 2 | 16,277 | 2,077 | | 266 | | 7,586 |
| | | 3 | 12,760 | 1,678 | | 301 | | 5,523 |
| | `d273017` | 1 | 62,223 | 8,836 | | 53 | | 14,928 |
| | | 2 | 58,192 | 8,160 | | 56 | | 13,175 |
| | | 3 | 55,435 | 7,775 | | 60 | | 14,566 |

## What it shows

By medians, operations per CPU-second rose 3.9 times for the wallet mix through the library, 2.6 times through the
gateways, and 4.2 times for puts. The ranges are far apart. These runs don't say which change gave how much.

One figure did not improve. A swap's p99 through the gateways was 177 to 305 ms, against 214 to 432 ms: the ranges
overlap, and the median rose from 222 to 250 ms. The cause was not profiled.
