# What release 0.3.0 costs beside 0.2.0

Release builds ran alternately, three times each unless a section says otherwise, on an otherwise idle virtual machine with 32 AMD EPYC cores. 0.2.0 is 562c375. Every run had f = 3, three `mixed` liars, TLS and fsync, and none had an error or a wrong answer.
A cell has every run in order, with the median in bold. The ratio is the later build's median over the earlier one's.

## Summary

| What | Cost | Cause |
|---|---|---|
| A gateway's `SET` of 300 B | 0.38 of the rate at saturation, and 3.7 ms alone where it took 1.9 | [It is an update](bugs/unknown-set-outlives-settle.md) |
| The wallet mix through gateways | 0.68 of the rate | The same |
| A gateway's `SET` of 1 MiB | 0.43 of the rate, and 0.23 in a run of one second | The same. The short run is probably slowed by [the limit on large writes](bugs/overload-of-large-values-ends-as-unknown.md), which starts low |
| The library's puts of 1 MiB | 0.60 of the rate in a client's first second, and none after two | Probably that limit |
| `import` | 1.7 times as long | [It reads each key first](bugs/resumed-import-overwrites-later-writes.md) |
| `export` and `backup` | 1.4 and 1.6 times as long. One run of each took about four times as long, which is not traced | [They are snapshots](bugs/backup-holds-half-of-a-transaction.md) |
| `rotate` | 1.2 times as long, within 0.2.0's range | [Its sweep](bugs/key-appears-after-its-rotation.md) |
| One process's small puts through the library, and small gets through one gateway | 0.76 and 0.80 of the rate in runs of one second, and a lone put takes 1.2 times as long. The ranges just overlap. Two processes at saturation show no cost | Not traced |
| The library at saturation, gets through two gateways, transfers, a hot key and `restore` | None beyond the runs' spread | |

## Saturation, at d227d39

```sh
DURATION=3 SETTLE=4 RUNS="get-uniform:library:8192 put-uniform:library:8192 swap-uniform:library:8192 get-put-zipf:library:8192
    get-put-uniform:gateway:8192 wallet:library:8192 wallet:gateway:8192 get-uniform:gateway:8192 put-uniform:gateway:8192" bench/cpu
```

| Operations a second | 0.2.0 | 0.3.0 | Ratio |
|---|---|---|---|
| Gets, library | 373,250; 519,168; **452,368** | **497,365**; 450,560; 502,101 | 1.10 |
| Puts, library | 107,357; 109,202; **108,873** | 115,896; **117,900**; 122,263 | 1.08 |
| Gets and swaps, library | **91,181**; 99,655; 87,260 | 97,685; **87,593**; 86,168 | 0.96 |
| Five gets to one put, Zipf, library | 271,528; 302,906; **290,557** | 334,981; **291,023**; 289,176 | 1.00 |
| Five gets to one put, uniform, gateways | **277,262**; 281,504; 248,300 | 187,412; 167,522; **168,214** | 0.61 |
| Wallet, library | **252,491**; 261,826; 231,781 | 257,013; **245,555**; 239,505 | 0.97 |
| Wallet, gateways | **214,928**; 223,645; 203,976 | **147,092**; 158,826; 142,585 | 0.68 |
| Gets, gateways | **488,205**; 493,586; 429,123 | **480,024**; 504,886; 439,791 | 0.98 |
| Puts, gateways | 125,998; **119,098**; 91,126 | 47,689; **45,462**; 44,255 | 0.38 |

| Operations a CPU-second | 0.2.0 | 0.3.0 | Ratio |
|---|---|---|---|
| Gets, library | 88,728; 122,928; **103,438** | **115,666**; 104,944; 118,887 | 1.12 |
| Puts, library | 15,300; **16,114**; 16,605 | **17,077**; 17,070; 17,945 | 1.06 |
| Gets and swaps, library | **12,491**; 13,377; 12,125 | 13,118; **11,742**; 11,561 | 0.94 |
| Five gets to one put, Zipf, library | 41,582; 45,918; **45,447** | 51,748; **45,663**; 44,284 | 1.00 |
| Five gets to one put, uniform, gateways | 41,527; **40,897**; 37,451 | 25,603; 23,001; **23,406** | 0.57 |
| Wallet, library | **37,369**; 38,598; 34,035 | 36,874; **35,383**; 34,711 | 0.95 |
| Wallet, gateways | **32,047**; 33,580; 30,189 | **20,963**; 22,809; 20,575 | 0.65 |
| Gets, gateways | 97,317; **96,592**; 86,169 | **94,679**; 98,675; 81,847 | 0.98 |
| Puts, gateways | 19,178; **17,644**; 12,581 | 6,527; **6,256**; 6,007 | 0.35 |

## Each kind of call, at d227d39

`DURATION=1 RUNS=5 WIDTHS=1000 SIZES="300 16384 1048576" CONNECTIONS=100 bench/interfaces`

| Alone, p50 in ms | 0.2.0 | 0.3.0 | Ratio |
|---|---|---|---|
| Get, absent, library | 0.34; 0.31; **0.33** | 0.38; 0.33; **0.36** | 1.09 |
| Get, absent, gateway | **0.45**; 0.45; 0.50 | 0.46; **0.47**; 0.49 | 1.04 |
| Get, 300 B, library | 0.33; **0.34**; 0.44 | 0.38; 0.35; **0.36** | 1.06 |
| Get, 300 B, gateway | **0.48**; 0.47; 0.58 | **0.53**; 0.52; 0.56 | 1.10 |
| Get, 16 KiB, library | **0.39**; 0.36; 0.49 | **0.43**; 0.43; 0.48 | 1.10 |
| Get, 16 KiB, gateway | **0.56**; 0.54; 0.67 | 0.64; **0.58**; 0.52 | 1.04 |
| Get, 1 MiB, library | 3.52; **3.63**; 3.79 | 3.07; **3.49**; 4.32 | 0.96 |
| Get, 1 MiB, gateway | 4.45; **4.58**; 5.12 | 4.19; **4.64**; 5.44 | 1.01 |
| Multi-get of 1,000, library | 3.73; **4.38**; 5.54 | **4.54**; 4.42; 5.09 | 1.04 |
| Multi-get of 1,000, gateway | 4.61; 6.46; **6.40** | 5.31; **5.76**; 6.82 | 0.90 |
| Put, 300 B, library | **1.69**; 1.68; 1.89 | 1.86; **2.02**; 2.30 | 1.20 |
| Put, 300 B, gateway | **1.92**; 1.81; 2.32 | 3.22; **3.65**; 3.95 | 1.90 |
| Put, 16 KiB, library | 2.08; **2.19**; 2.50 | 2.06; **2.22**; 2.59 | 1.01 |
| Put, 16 KiB, gateway | 2.19; **2.40**; 2.72 | 3.73; **3.82**; 5.22 | 1.59 |
| Put, 1 MiB, library | **18**; 18; 18 | 16; 32; **22** | 1.22 |
| Put, 1 MiB, gateway | **18**; 18; 19 | 73; **67**; 36 | 3.72 |
| `quorate put`, from a cold process | 12; **14**; 15 | **14**; 14; 15 | 1.00 |
| `quorate get`, from a cold process | 12; **13**; 14 | **13**; 12; 15 | 1.00 |

| Calls a second | 0.2.0 | 0.3.0 | Ratio |
|---|---|---|---|
| Get, absent, library | **732,407**; 816,522; 659,944 | 729,142; **722,483**; 647,006 | 0.99 |
| Get, absent, gateway | 521,823; **464,114**; 379,811 | 422,638; **420,890**; 331,864 | 0.91 |
| Get, 300 B, library | 292,102; **240,640**; 184,691 | 246,084; **226,380**; 204,117 | 0.94 |
| Get, 300 B, gateway | **222,465**; 230,664; 183,549 | **179,042**; 185,486; 164,773 | 0.80 |
| Get, 16 KiB, library | 29,187; **25,867**; 25,147 | 28,368; 27,227; **27,586** | 1.07 |
| Get, 16 KiB, gateway | **23,123**; 23,327; 22,374 | 24,106; 19,621; **21,780** | 0.94 |
| Get, 1 MiB, library | 533; 551; **549** | **533**; 557; 453 | 0.97 |
| Get, 1 MiB, gateway | 500; 448; **453** | 473; **456**; 372 | 1.01 |
| Multi-get of 1,000, library | 284; **236**; 206 | 266; **246**; 211 | 1.04 |
| Multi-get of 1,000, gateway | 239; **211**; 175 | **199**; 208; 153 | 0.94 |
| Put, 300 B, library | 83,954; **78,621**; 72,675 | 74,027; **60,062**; 59,329 | 0.76 |
| Put, 300 B, gateway | 74,181; **73,544**; 67,922 | 41,504; **38,159**; 31,314 | 0.52 |
| Put, 16 KiB, library | 3,825; 3,949; **3,933** | **4,141**; 4,253; 3,849 | 1.05 |
| Put, 16 KiB, gateway | 3,402; 3,746; **3,541** | 2,653; **2,615**; 2,224 | 0.74 |
| Put, 1 MiB, library | 99; **96**; 79 | **58**; 46; 70 | 0.60 |
| Put, 1 MiB, gateway | 73; 93; **91** | 16; **21**; 49 | 0.23 |
| Five gets to one put, 100 unpipelined connections | **39,515**; 40,370; 36,092 | 33,566; **30,159**; 28,364 | 0.76 |

A trial of this command on 8 cores of a machine with a load average near 80 had one error: a `SET` of 16 KiB was refused as overloaded, and not applied.

## Transactions, a hot key, large values and bulk work, at b8275a0

The machine's host took 42 s of CPU time from 0.2.0's third run, and 19 s from 0.3.0's first.

`DURATION=2 PARTS=rate bench/transfers`

| Transfers | 0.2.0 | 0.3.0 | Ratio |
|---|---|---|---|
| Alone, library, p50 in ms | 6.91; 8.70; **7.33** | 7.23; **7.87**; 8.77 | 1.07 |
| Alone, gateways, p50 in ms | 6.21; 8.58; **6.98** | 7.26; **7.55**; 8.03 | 1.08 |
| 512 in flight, library, a second | 3,947; 3,254; **3,871** | 3,901; **3,791**; 3,498 | 0.98 |
| 512 in flight, gateways, a second | **4,094**; 3,548; 4,111 | 4,312; **3,947**; 3,510 | 0.96 |
| 512 to one account, library, a second | 4,635; 3,652; **4,028** | 4,590; **3,953**; 3,698 | 0.98 |
| 512 to one account, gateways, a second | **4,845**; 4,491; 4,861 | 5,228; **4,463**; 4,171 | 0.92 |

`DURATION=1 WRITERS=1000 CASES="increment-processes increment-clients" bench/hot-keys`

| Increments of one key a second | 0.2.0 | 0.3.0 | Ratio |
|---|---|---|---|
| One writer | **350**; 329; 352 | 376; **364**; 340 | 1.04 |
| A burst of 1,000 from 50 clients | 8,772; **8,065**; 3,610 | **7,194**; 5,236; 8,547 | 0.89 |
| A burst of 1,000 separate clients | 456; **430**; 415 | **449**; 451; 404 | 1.04 |

Each size of large puts had a new cluster with one gateway. They ran `quorate-lab bench --workload workloads/put-uniform.toml --preload none --warmup 2` with `--value-bytes`, `--via` and `--concurrency`, for 1 s alone and 3 s otherwise.

| Large puts | 0.2.0 | 0.3.0 | Ratio |
|---|---|---|---|
| 200 KB alone, library, p50 in ms | 5.31; **5.66**; 6.40 | 5.25; **5.73**; 6.59 | 1.01 |
| 200 KB alone, gateway, p50 in ms | 7.17; 6.18; **6.50** | **9.47**; 8.96; 10 | 1.46 |
| 1 MiB alone, library, p50 in ms | 15; **17**; 19 | 17; **19**; 19 | 1.12 |
| 1 MiB alone, gateway, p50 in ms | 18; **20**; 20 | 29; 25; **28** | 1.40 |
| 64 of 200 KB in flight, library, a second | 364; 376; **370** | 398; **377**; 377 | 1.02 |
| 64 of 200 KB in flight, gateway, a second | 306; 373; **365** | **264**; 294; 237 | 0.72 |
| 16 of 1 MiB in flight, library, a second | 97; **95**; 86 | 89; 96; **93** | 0.98 |
| 16 of 1 MiB in flight, gateway, a second | 70; 90; **87** | 39; 35; **37** | 0.43 |

`SIZES=200000 STEPS="export backup rotate restore" bench/bulk`

| Seconds for 200,000 keys | 0.2.0 | 0.3.0 | Ratio |
|---|---|---|---|
| `import` | 1.48; 1.44; **1.47** | 2.86; **2.43**; 2.21 | 1.65 |
| `export` | 0.89; **0.98**; 1.00 | 4.10; **1.38**; 1.33 | 1.41 |
| `backup` | **0.98**; 0.88; 1.02 | **1.56**; 1.32; 3.68 | 1.59 |
| `rotate` | **10.35**; 8.00; 15.16 | 13.49; **12.07**; 11.81 | 1.17 |
| `restore` | **1.75**; 1.63; 2.20 | 2.01; 1.60; **1.67** | 0.95 |

## The last fixes, from d227d39 to 471d55e

Six fixes after the first runs touch the data path, and were timed together and not one by one. They are the timeout of an `MGET`'s second read (feb5d78), the padding of a refused delete (2ff1fa1), the promise that is kept for a slow accept (9e2b93a),
the gateway's two checks for closed connections (69275af and d706c1b), and compaction's pledge (b06570b and 6c5e46b).

These are five alternating runs of `quorate-lab bench --keys 100000 --warmup 1 --duration 3` from one process, with one gateway and the workloads `get-uniform`, `multi-get` and `put-uniform`. 2,048 operations were in flight unless a row says otherwise.

| Operations a second | d227d39 | 471d55e | Ratio |
|---|---|---|---|
| Gets, library | 260,929; 284,115; 224,020; **245,956**; 224,466 | **260,728**; 254,338; 268,816; 239,483; 264,180 | 1.06 |
| Gets, gateway | 219,150; 210,411; 181,449; **202,729**; 186,997 | 206,578; **197,025**; 200,411; 172,049; 185,350 | 0.97 |
| `MGET`s, 200 in flight | 1,653; 1,461; 1,305; **1,446**; 1,409 | 1,607; 1,494; **1,476**; 1,305; 1,458 | 1.02 |
| Puts, library | 86,618; 82,566; **75,887**; 75,438; 70,953 | 80,397; 78,241; **80,064**; 74,203; 81,002 | 1.06 |
| `SET`s | **33,468**; 35,222; 34,182; 32,480; 33,081 | 37,965; 32,058; 35,481; 32,891; **35,099** | 1.05 |
| `SET`s on 500 connections, `--unpipelined` | 29,704; 25,545; **25,393**; 24,567; 25,068 | 27,793; 25,284; 23,664; **25,301**; 26,959 | 1.00 |
| One `SET` at a time | 331; **317**; 317; 316; 295 | 316; 284; 312; 294; **303** | 0.96 |

Every later median lies within the earlier build's range. Deletes, and callers that connect for each `SET`, were not timed.

## Not measured

The comparison with etcd, the small value cache, distance and separate machines were not run again, so the manual names the release of those figures. No load here renews a deadline.

## The README and installs, at d227d39

In a fresh clone, the README's build, demo and cluster commands worked as written. The Python transfer printed `[75, 25]` with redis-py 8.2.1, and the Rust one moved another 25, both with the README's path dependency and
with `quorate-client = { git = "file://..." }`. `cargo install --git file://... quorate` installed a program that reports version 0.3.0. `tests/run` was not part of this check.
