# Against the first whole version

`baseline` is commit `dcf97990640eac1789b62be1a1708aecf687a1cc`, the first version that served the wallet mix end to
end. It stores records in RocksDB. This compares it with `d273017`, which has the log store and the later work on
batching, hedging and repair, then [with `a3a62e7`](#the-later-build), and last [with `6fb7413`](#the-final-build).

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

## The later build

The same method and loads, on a fresh machine of the same kind, whose cores waited under 0.1 s a run for the host's. `baseline` was
run again, in turn with `a3a62e7`. No run was dropped, and none had an error or a wrong answer.

| Load | Build | Run | ops/s | Per CPU-second | Get p99 | Put p99 | Swap p99 | Lies told |
|---|---|---|---|---|---|---|---|---|
| Wallet, library | `baseline` | 1 | 47,661 | 6,186 | 86, 116 | 172, 161 | 236, 315 | 68,778 |
| | | 2 | 46,471 | 6,072 | 75, 109 | 150, 155 | 293, 453 | 34,336 |
| | | 3 | 46,050 | 5,990 | 77, 122 | 153, 139 | 268, 393 | 48,769 |
| | `a3a62e7` | 1 | 155,131 | 23,137 | 18, 20 | 31, 31 | 52, 94 | 225,660 |
| | | 2 | 159,838 | 23,762 | 18, 20 | 30, 30 | 50, 94 | 226,791 |
| | | 3 | 141,210 | 20,610 | 19, 22 | 34, 33 | 59, 106 | 208,741 |
| Wallet, gateways | `baseline` | 1 | 41,812 | 5,544 | 141, 142 | 181, 190 | 230, 242 | 46,063 |
| | | 2 | 40,945 | 5,557 | 90, 90 | 184, 184 | 332, 317 | 52,940 |
| | | 3 | 39,925 | 5,405 | 112, 112 | 254, 272 | 261, 264 | 69,571 |
| | `a3a62e7` | 1 | 119,330 | 17,618 | 27, 27 | 38, 40 | 114, 115 | 199,507 |
| | | 2 | 128,581 | 19,007 | 25, 25 | 36, 37 | 122, 123 | 200,842 |
| | | 3 | 115,520 | 16,795 | 27, 27 | 37, 39 | 127, 128 | 193,964 |
| Uniform puts, library | `baseline` | 1 | 15,583 | 1,979 | | 242 | | 12,326 |
| | | 2 | 15,674 | 1,996 | | 232 | | 8,707 |
| | | 3 | 13,603 | 1,745 | | 276 | | 11,515 |
| | `a3a62e7` | 1 | 73,792 | 10,597 | | 49 | | 11,251 |
| | | 2 | 83,110 | 11,575 | | 41 | | 12,506 |
| | | 3 | 79,410 | 11,080 | | 41 | | 6,705 |

By medians, operations per CPU-second are 3.8 times `baseline`'s through the library, 3.2 times through the gateways, and 5.6 times
for puts. A swap's p99 through the gateways is now clearly lower, at 122 ms against 261.

The library's ratio on the wallet mix did not rise from `d273017`'s 3.9: both builds ran about a sixth faster on this machine than
the pair before. The liars differ too. In this build, one that has sent a false denial hangs up and is heard again, where a client used
to drop it for good.

## The final build

The same again, with `6fb7413`. No run was dropped, and none had an error or a wrong answer.

| Load | Build | Run | ops/s | Per CPU-second | Get p99 | Put p99 | Swap p99 | Lies told |
|---|---|---|---|---|---|---|---|---|
| Wallet, library | `baseline` | 1 | 50,885 | 6,598 | 72, 105 | 135, 129 | 237, 328 | 58,516 |
| | | 2 | 51,782 | 6,724 | 65, 117 | 115, 117 | 221, 356 | 71,237 |
| | | 3 | 48,768 | 6,365 | 71, 101 | 125, 121 | 268, 432 | 46,647 |
| | `6fb7413` | 1 | 133,876 | 19,449 | 20, 23 | 35, 35 | 60, 103 | 179,846 |
| | | 2 | 140,375 | 20,745 | 19, 22 | 34, 35 | 60, 104 | 192,496 |
| | | 3 | 155,260 | 22,738 | 18, 20 | 31, 30 | 51, 91 | 216,828 |
| Wallet, gateways | `baseline` | 1 | 39,625 | 5,263 | 119, 119 | 208, 224 | 299, 313 | 63,081 |
| | | 2 | 38,244 | 5,194 | 116, 116 | 249, 270 | 332, 338 | 42,794 |
| | | 3 | 43,796 | 6,001 | 106, 106 | 194, 208 | 299, 307 | 38,255 |
| | `6fb7413` | 1 | 111,671 | 16,026 | 28, 28 | 39, 41 | 144, 147 | 168,889 |
| | | 2 | 118,757 | 17,524 | 26, 27 | 39, 40 | 138, 143 | 170,872 |
| | | 3 | 117,430 | 16,994 | 27, 28 | 39, 40 | 129, 132 | 179,593 |
| Uniform puts, library | `baseline` | 1 | 14,629 | 1,864 | | 281 | | 3,335 |
| | | 2 | 14,095 | 1,803 | | 250 | | 9,835 |
| | | 3 | 16,200 | 2,064 | | 213 | | 13,093 |
| | `6fb7413` | 1 | 86,086 | 11,973 | | 37 | | 15,167 |
| | | 2 | 74,928 | 10,595 | | 47 | | 13,773 |
| | | 3 | 73,899 | 10,191 | | 44 | | 13,064 |

By medians that is 3.1 times `baseline` through the library, 3.2 through the gateways, and 5.7 for puts. The first had been 3.8, which looked
like a loss, so the two later builds then ran against each other, four turns each:

| Per CPU-second | `a3a62e7` | `6fb7413` |
|---|---|---|
| Wallet, library, 2,048 in flight | 16,572; 21,303; 19,972; 20,714 | 18,874; 20,552; 21,299; 19,970 |
| Wallet, gateways, 2,048 | 15,776; 16,888; 17,596; 16,888 | 15,469; 16,513; 16,284; 16,024 |
| Five gets to one put, uniform, library, 8,192 | 28,950; 27,426; 26,646; 30,603 | 31,576; 31,568; 35,305; 32,628 |
| Wallet, library, 60,000 a second | 10,585; 10,088; 10,056; 10,264 | 10,339; 10,438; 10,819; 10,424 |

On the wallet mix the library is level, so the two ratios differ by noise. Uniform keys gained 14%. The gateways were 2 to 7% dearer in every turn.

## During the work on 0.5.1

The same again, with 28925e03 and its default settings, on 200,000 keys and for 5 s a run. No run was dropped, and none had an error or a wrong answer. The cores waited about 1 s at most for the host's.

| Operations a CPU-second | `baseline` | 28925e03 | Ratio of the medians |
|---|---|---|---|
| Wallet, library | 5,559; 5,487; 5,640 | 28,350; 32,151; 33,743 | 5.8 |
| Wallet, gateways | 5,363; 5,513; 5,021 | 12,811; 15,408; 13,213 | 2.5 |
| Uniform puts, library | 1,635; 1,777; 1,698 | 11,003; 11,395; 11,585 | 6.7 |

Through the gateways the rate is only 1.16 times as high, at 46,811 a second against 40,416. Those now keep each connection's commands in order, which `baseline` did not, and this load has only 2,048 calls in flight.
