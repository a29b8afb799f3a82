# Speed against the release

This compares `c038202` with the release, `2c4042e`. Small operations cost less CPU, but only the target for gets is met, and only with the whole value cache.
Puts of 16 KiB and lone puts got slower. Neither was profiled.

The builds took turns, three runs each, and no run was dropped. Each of the three series (saturation; calls; etcd and the small cache) had a fresh, quiet machine with
32 virtual AMD EPYC cores on a shared host. Both builds ran `c038202`'s scripts with their own load generator, by the commands in [the manual of that time](figures-of-0.4.0.md).
Neither had an error or a wrong answer. Runs last 1 to 3 s, so small differences may be noise.

## Targets

Ratios are of medians, per CPU-second and through the library, unless a row says otherwise.

| Target | Measured | Verdict |
|---|---|---|
| Gets, 2.5x | 3.07 | Met |
| The same, beyond the value cache | 2.37, against a release that ranged from 33,311 to 62,864 | Missed |
| Puts, 2.3x | 1.45 | Missed |
| Five gets to one put, 2.4x | 1.50 on Zipf keys; 1.33 on uniform keys through gateways | Missed |
| Swaps, 4x | 2.30, with their gets | Missed |
| Large values, 1.5x | Gets: 1.01 at 16 KiB (1.56 by rate), 1.19 at 1 MiB. Puts: 0.85 (0.74 by rate), 1.19 | Missed |
| Multi-gets, 1.5x | 1.48 (1.07 by rate); 1.74 through a gateway (1.43 by rate) | Missed, except per CPU-second through a gateway |
| A lone operation no slower | A put takes 1.10 times as long, with ranges apart. A get takes 1.06, with ranges that overlap | Missed |
| Puts, 5x etcd | 3.6 | Missed |
| The mix, 8x etcd | 5.6, on uniform keys | Missed |

## At saturation

The release has no value cache, and ran unchanged in the 2 MiB rows. In the first run of `c038202`, which has the low Zipf figure, the machine's
cores waited 6.4 s in all for the host's. They waited 2.1 s in the release's second run, and under 0.7 s in every other.

| Operations a CPU-second | `2c4042e` | `c038202` | Ratio of medians |
|---|---|---|---|
| Gets, uniform | 42,440; 34,087; 35,003 | 107,459; 107,066; 109,742 | 3.07 |
| Gets, uniform, with a 2 MiB value cache | 62,864; 41,081; 33,311 | 97,179; 102,322; 93,970 | 2.37 |
| Puts, uniform | 10,914; 11,947; 12,334 | 17,333; 16,809; 18,884 | 1.45 |
| Gets and swaps, one to one, uniform | 5,165; 4,874; 6,502 | 11,654; 11,898; 13,352 | 2.30 |
| Five gets to one put, Zipf | 33,114; 26,896; 29,405 | 27,971; 44,245; 45,630 | 1.50 |
| Five gets to one put, uniform, through gateways | 28,673; 25,983; 28,805 | 38,127; 37,231; 42,630 | 1.33 |

| Operations a second | `2c4042e` | `c038202` | Ratio of medians |
|---|---|---|---|
| Gets, uniform | 273,599; 223,270; 244,086 | 449,536; 454,315; 484,693 | 1.86 |
| Gets, uniform, with a 2 MiB value cache | 335,905; 273,189; 245,721 | 425,643; 448,853; 414,720 | 1.56 |
| Puts, uniform | 77,123; 81,879; 90,327 | 116,133; 111,161; 126,459 | 1.42 |
| Gets and swaps, one to one, uniform | 38,203; 36,048; 50,691 | 81,464; 84,517; 98,006 | 2.21 |
| Five gets to one put, Zipf | 205,416; 168,817; 200,247 | 148,433; 272,547; 298,268 | 1.36 |
| Five gets to one put, uniform, through gateways | 186,755; 169,498; 197,985 | 228,635; 242,373; 282,494 | 1.30 |

| Worst p99, ms | `2c4042e` | `c038202` | Ratio of medians |
|---|---|---|---|
| Gets, uniform | 55; 62; 58 | 25; 23; 23 | 0.40 |
| Gets, uniform, with a 2 MiB value cache | 42; 50; 51 | 26; 24; 26 | 0.52 |
| Puts, uniform | 181; 150; 133 | 103; 115; 97 | 0.69 |
| Gets and swaps, one to one, uniform | 532; 485; 330 | 240; 211; 163 | 0.44 |
| Five gets to one put, Zipf | 97; 140; 98 | 140; 62; 59 | 0.63 |
| Five gets to one put, uniform, through gateways | 125; 118; 89 | 70; 66; 56 | 0.56 |

## Each kind of call

| Alone, p50 in ms | `2c4042e` | `c038202` | Ratio of medians |
|---|---|---|---|
| Get, absent, library | 0.31; 0.30; 0.32 | 0.37; 0.34; 0.34 | 1.10 |
| Get, absent, gateway | 0.45; 0.43; 0.44 | 0.48; 0.41; 0.46 | 1.05 |
| Get, 300 B, library | 0.36; 0.32; 0.35 | 0.38; 0.31; 0.37 | 1.06 |
| Get, 300 B, gateway | 0.47; 0.42; 0.48 | 0.46; 0.46; 0.46 | 0.98 |
| Get, 16 KiB, library | 0.34; 0.36; 0.33 | 0.41; 0.37; 0.40 | 1.18 |
| Get, 16 KiB, gateway | 0.45; 0.48; 0.51 | 0.55; 0.44; 0.60 | 1.15 |
| Get, 1 MiB, library | 3.49; 3.74; 4.00 | 3.58; 3.31; 3.68 | 0.96 |
| Get, 1 MiB, gateway | 3.87; 4.29; 4.99 | 4.51; 4.29; 4.58 | 1.05 |
| Multi-get of 1,000, library | 4.93; 7.04; 6.37 | 5.09; 4.13; 4.54 | 0.71 |
| Multi-get of 1,000, gateway | 8.10; 6.11; 8.38 | 5.34; 5.25; 6.18 | 0.66 |
| Put, 300 B, library | 1.58; 1.56; 1.63 | 1.74; 1.64; 1.85 | 1.10 |
| Put, 300 B, gateway | 1.86; 1.98; 1.86 | 1.95; 1.78; 2.11 | 1.05 |
| Put, 16 KiB, library | 1.88; 1.82; 2.10 | 2.02; 1.98; 2.16 | 1.07 |
| Put, 16 KiB, gateway | 2.13; 2.13; 2.14 | 2.51; 2.02; 2.29 | 1.08 |
| Put, 1 MiB, library | 20; 17; 18 | 16; 16; 18 | 0.89 |
| Put, 1 MiB, gateway | 21; 18; 21 | 23; 17; 20 | 0.95 |
| `quorate put`, cold | 13; 11; 14 | 14; 14; 15 | 1.08 |
| `quorate get`, cold | 13; 11; 11 | 14; 13; 13 | 1.18 |

| Calls a second | `2c4042e` | `c038202` | Ratio of medians |
|---|---|---|---|
| Get, absent, library | 337,729; 334,813; 210,223 | 734,852; 754,001; 736,617 | 2.20 |
| Get, absent, gateway | 207,975; 262,899; 238,624 | 444,019; 473,697; 460,449 | 1.93 |
| Get, 300 B, library | 206,651; 158,662; 150,726 | 244,386; 303,104; 242,514 | 1.54 |
| Get, 300 B, gateway | 170,137; 161,078; 143,261 | 196,288; 192,437; 204,401 | 1.22 |
| Get, 16 KiB, library | 15,819; 17,347; 16,263 | 24,265; 28,903; 25,361 | 1.56 |
| Get, 16 KiB, gateway | 12,657; 20,380; 13,423 | 22,180; 25,006; 22,146 | 1.65 |
| Get, 1 MiB, library | 436; 439; 423 | 572; 557; 533 | 1.28 |
| Get, 1 MiB, gateway | 439; 357; 458 | 445; 520; 455 | 1.04 |
| Multi-get of 1,000, library | 203; 183; 205 | 208; 246; 217 | 1.07 |
| Multi-get of 1,000, gateway | 159; 160; 163 | 229; 238; 191 | 1.43 |
| Put, 300 B, library | 70,794; 81,287; 77,787 | 72,695; 85,332; 81,994 | 1.05 |
| Put, 300 B, gateway | 64,939; 64,787; 69,130 | 71,109; 73,163; 66,255 | 1.10 |
| Put, 16 KiB, library | 5,248; 5,504; 5,616 | 4,069; 4,094; 2,702 | 0.74 |
| Put, 16 KiB, gateway | 4,183; 5,805; 4,920 | 4,365; 4,772; 3,293 | 0.89 |
| Put, 1 MiB, library | 96; 95; 102 | 88; 109; 93 | 0.97 |
| Put, 1 MiB, gateway | 88; 101; 96 | 85; 77; 81 | 0.84 |
| 100 unpipelined connections | 36,015; 38,363; 37,801 | 35,974; 43,442; 37,249 | 0.99 |

| Calls a CPU-second | `2c4042e` | `c038202` | Ratio of medians |
|---|---|---|---|
| Get, absent, library | 112,202; 120,005; 84,767 | 233,286; 268,328; 234,591 | 2.09 |
| Get, absent, gateway | 79,684; 89,727; 91,427 | 166,299; 184,318; 168,047 | 1.87 |
| Get, 300 B, library | 70,771; 56,665; 60,050 | 108,135; 131,214; 106,366 | 1.80 |
| Get, 300 B, gateway | 58,668; 62,192; 52,095 | 86,853; 92,075; 89,258 | 1.52 |
| Get, 16 KiB, library | 12,076; 12,570; 11,063 | 12,193; 13,381; 10,394 | 1.01 |
| Get, 16 KiB, gateway | 10,818; 10,898; 9,009 | 9,602; 11,213; 9,384 | 0.89 |
| Get, 1 MiB, library | 237; 241; 236 | 290; 283; 263 | 1.19 |
| Get, 1 MiB, gateway | 200; 176; 219 | 203; 232; 202 | 1.01 |
| Multi-get of 1,000, library | 70; 71; 71 | 105; 122; 105 | 1.48 |
| Multi-get of 1,000, gateway | 59; 61; 65 | 106; 111; 91 | 1.74 |
| Put, 300 B, library | 10,582; 13,943; 14,041 | 15,533; 16,602; 16,077 | 1.15 |
| Put, 300 B, gateway | 9,869; 11,446; 11,333 | 12,905; 15,054; 12,693 | 1.14 |
| Put, 16 KiB, library | 844; 1,404; 1,494 | 1,190; 1,215; 1,020 | 0.85 |
| Put, 16 KiB, gateway | 721; 1,540; 1,337 | 1,134; 1,352; 1,042 | 0.85 |
| Put, 1 MiB, library | 13; 24; 21 | 24; 30; 25 | 1.19 |
| Put, 1 MiB, gateway | 11; 22; 23 | 14; 15; 22 | 0.68 |
| 100 unpipelined connections | 6,584; 7,026; 6,774 | 5,683; 6,455; 5,838 | 0.86 |

## Beside etcd

Only `c038202` ran beside etcd. Its unreported load lasted 8 s and not 30, which may flatter it, since compaction had less work.

| Operations a CPU-second | etcd, cheaper concurrency | Library | Gateways |
|---|---|---|---|
| Five gets to one put, uniform | 9,043; 8,352; 8,314 | 46,564; 43,208; 48,672 | 42,115; 39,552; 47,295 |
| Puts, uniform | 5,379; 5,332; 5,272 | 19,181; 19,681; 19,321 | 17,438; 19,679; 18,557 |

With 2,048 in flight, etcd made 7,297; 6,787; 7,144 on the mix. With 8,192, it made 4,087; 4,824; 4,286 on puts, with 80,580; 108,004; 74,348 errors.

## An earlier checkpoint

| Operations a CPU-second | `2c4042e` | `9e844f9` | Ratio of medians |
|---|---|---|---|
| Gets, uniform | 49,800; 32,100; 34,400 | 103,200; 83,900; 86,600 | 2.52 |
| Puts, uniform | 12,600; 11,700; 12,000 | 18,500; 17,300; 18,200 | 1.52 |
| Gets and swaps, one to one, uniform | 5,600; 5,400; 5,900 | 12,100; 13,500; 13,200 | 2.36 |
| Five gets to one put, Zipf | 32,100; 24,800; 27,700 | 35,700; 40,100; 35,800 | 1.29 |
| Five gets to one put, uniform, through gateways | 27,900; 27,100; 27,200 | 42,400; 43,000; 38,800 | 1.56 |

## The manual's previous figures

The manual gave these until now, as of `62a43ba`. They did not alternate with the runs above, so they can't be divided into them.

### Cost at saturation

`DURATION=4 SETTLE=6 bench/cpu` runs on 8 cores, with a million keys, compaction, and 8,192 operations in flight.

| Load | Operations a CPU-second | Operations a second |
|---|---|---|
| Gets, uniform | 48,800 to 53,800 | 366,000 to 399,000 |
| Puts, uniform | 12,200 to 13,000 | 91,000 to 97,000 |
| Swaps, uniform, each with its get | 5,000 to 5,300 | 40,000 to 42,000 |
| Five gets to one put, Zipf | 24,500 to 27,800 | 185,000 to 209,000 |
| Five gets to one put, uniform, through gateways | 24,500 to 28,900 | 184,000 to 214,000 |

### Each kind of call

`DURATION=1 RUNS=5 WIDTHS=1000 SIZES="300 16384 1048576" CONNECTIONS=100 bench/interfaces` uses one client process. "Alone" is the p50 of one
call at a time, and the rate is that of a closed loop.

| Call | Library: alone, ms | Calls a second | Gateway: alone, ms | Calls a second |
|---|---|---|---|---|
| Get, absent | 0.30 to 0.36 | 721,000 to 907,000 | 0.45 to 0.49 | 455,000 to 510,000 |
| Get, 300 B | 0.30 to 0.37 | 249,000 to 298,000 | 0.45 to 0.47 | 206,000 to 247,000 |
| Get, 16 KiB | 0.39 to 0.43 | 27,200 to 30,100 | 0.46 to 0.62 | 20,800 to 25,400 |
| Get, 1 MiB | 3.2 to 3.8 | 471 to 507 | 4.4 to 4.6 | 445 to 468 |
| Multi-get of 1,000 | 4.5 to 5.5 | 290 to 341 | 5.2 to 6.5 | 258 to 294 |
| Put, 300 B | 1.5 to 1.9 | 73,700 to 83,700 | 1.7 to 2.3 | 61,000 to 80,500 |
| Put, 16 KiB | 2.0 to 2.4 | 4,300 to 6,100 | 1.9 to 2.4 | 4,600 to 5,500 |
| Put, 1 MiB | 15 to 16 | 92 to 100 | 18 to 19 | 82 to 93 |
| Five gets to one put, on 100 unpipelined connections | | | | 38,300 to 43,400 |

A new cluster starts in 0.11 s. From a cold process, `quorate put` and `quorate get` each take 11 to 16 ms.

### Sizing for 2 billion keys

Four groups of ten servers hold 500 million keys a server. The measured figures are from [storage](figures-of-0.4.0.md#the-store), which has the
commands. No replica was run above 100 million keys, and the last two columns only multiply.

| | Measured | Extrapolated: a server | Extrapolated: 40 servers |
|---|---|---|---|
| Index memory | 50 B a key, at 1 and 100 million keys | 25 GB, plus page cache | 1 TB |
| Disk for 300 B values, written once | 538 B a key, at 1 million, apart from the reserve | 269 GB | 10.8 TB |
| The same, under overwrites | Compaction's limit is 900 B a key | 450 GB | 18 TB |
| Restart on two cores | 19.3; 21.1 s, at 100 million 8 B values | 100 s | |
