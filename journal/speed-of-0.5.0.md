# The speed of 0.5.0

These are the release's last timings, of 0bdc85c1 against 0.4.1 (35692f82). The method is that of [the second speed work](second-speed-work-of-0.5.0.md): eight virtual AMD EPYC cores of an otherwise idle machine, f = 3, three `mixed` liars, two gateways, unordered pipelines and three alternating runs.

```text
KEYS=200000 SETTLE=3 DURATION=4 bench/main-job
```

The new build's generator loaded both builds, except that each ran the library's put with its own. No answer was wrong. No call of 0bdc85c1 failed, and five payments of 0.4.1 did, in its second run.

| Load, a CPU-second | 0.4.1 | 0bdc85c1 | Ratio of medians | Target | Against 0.4.1's best run |
|---|---|---|---|---|---|
| `SET` | 7,897; 8,683; 8,999 | 15,327; 14,056; 14,522 | 1.67 | 2 | 1.61 |
| Put, library | 5,505; 6,207; 6,294 | 15,324; 14,422; 16,520 | 2.47 | 2.5 | 2.43 |
| Get | 80,991; 79,433; 91,422 | 120,158; 105,000; 119,730 | 1.48 | 1.5 | 1.31 |
| Wallet mix, pipelined | 24,087; 21,587; 24,224 | 39,191; 36,813; 45,437 | 1.63 | 2 | 1.62 |
| Wallet mix, 1,000 connections | 8,682; 6,863; 7,759 | 14,482; 13,786; 14,289 | 1.84 | 2 | 1.65 |
| The same at 17,000 a second | 2,643; 2,646; 2,655 | 7,687; 6,856; 6,644 | **2.59** | 2 | 2.58 |
| Transfer | 900; 911; 966 | 1,483; 1,601; 1,528 | 1.68 | 2.43, which is 1.5 times etcd | 1.58 |
| Payment | 432; 398; 524 | 1,046; 1,152; 1,110 | 2.57 | 3 | 2.12 |
| The same at 560 a second | 115; 117; 114 | 441; 447; 350 | **3.83** | 3 | 3.77 |

**Only the two light loads meet their targets.** The library's put and the get miss theirs by 1%. A transfer is at 1.03 times three etcd members, where the target was 1.5 times, or 2,217.
The second speed work had higher ratios for `SET`s, puts and the saturating wallet mixes. Its own figures were within 7% of these, but 0.4.1 ran slower that time.

| Load | A second: 0.4.1 | 0bdc85c1 | p50 in ms: 0.4.1 | 0bdc85c1 | p99 in ms: 0.4.1 | 0bdc85c1 |
|---|---|---|---|---|---|---|
| `SET` | 57,923; 64,882; 63,962 | 100,932; 92,489; 101,216 | 130; 121; 122 | 77; 86; 78 | 379; 220; 248 | 135; 147; 141 |
| Put, library | 35,685; 38,281; 41,605 | 107,769; 93,452; 111,139 | 221; 211; 194 | 76; 88; 73 | 358; 311; 307 | 108; 117; 103 |
| Get | 401,313; 407,887; 455,283 | 575,257; 505,049; 569,914 | 20; 20; 18 | 14; 16; 14 | 36; 35; 32 | 23; 26; 23 |
| Wallet mix, pipelined | 145,848; 130,655; 145,345 | 236,713; 215,814; 267,849 | 101; 115; 106 | 48; 50; 43 | 210; 200; 229 | 84; 317; 111 |
| Wallet mix, 1,000 connections | 59,818; 46,946; 53,671 | 93,986; 89,883; 93,305 | 31; 42; 35 | 22; 22; 22 | 70; 89; 74 | 37; 38; 37 |
| The same at 17,000 a second | 17,007; 17,013; 16,994 | 17,008; 17,004; 16,993 | 8; 12; 13 | 15; 15; 15 | 19; 30; 31 | 35; 33; 35 |
| Transfer | 6,182; 5,517; 6,067 | 9,236; 10,017; 10,173 | 161; 182; 167 | 98; 94; 98 | 224; 272; 241 | 494; 506; 136 |
| Payment | 1,650; 1,506; 1,770 | 5,751; 6,152; 6,090 | 391; 365; 330 | 101; 86; 91 | 598; 610; 582 | 255; 228; 212 |
| The same at 560 a second | 561; 561; 561 | 560; 561; 558 | 15; 18; 18 | 37; 37; 38 | 34; 37; 40 | 61; 59; 57 |

Each latency is that of the load's slowest kind of call. **The light loads pay for their gain in latency:** a payment's median is 37 ms against 18, and the wallet's 15 against 12.
The light wallet's gets are faster, with a p99 of 6.6, 6.9 and 6.9 ms against 9, 13 and 14. The transfers' p99 was twice 0.4.1's in two runs of three, and the cause was not traced.

| In the median run, with 0.4.1 in brackets | Seven honest replicas, µs | Three liars, µs | Gateways, µs | Generator, µs | Bytes sent |
|---|---|---|---|---|---|
| `SET` | 30.5 (51.1) | 18.8 (37.4) | 18.2 (25.4) | 1.3 (1.3) | 6,341 (7,360) |
| Put, library | 30 (111.7) | 18.7 (0) | 0 (0) | 16.6 (49.4) | 6,052 (8,569) |
| Get | 2.7 (4.2) | 0.4 (0.7) | 4.3 (6.3) | 1 (1.1) | 1,171 (1,184) |
| Wallet mix, pipelined | 10.2 (17.7) | 4.2 (7.4) | 9.3 (14.5) | 1.8 (1.9) | 1,756 (2,416) |
| Wallet mix, 1,000 connections | 15.5 (42.4) | 7 (19.4) | 31.9 (50.9) | 15.7 (16.3) | 2,064 (3,807) |
| The same at 17,000 a second | 46.3 (159.7) | 19 (73.5) | 56.9 (116.4) | 23.7 (28.4) | 2,488 (6,308) |
| Transfer | 251.9 (421.4) | 147.2 (234.3) | 220.9 (406.9) | 34.6 (34.9) | 40,770 (47,306) |
| Payment | 349.3 (921.1) | 165 (662) | 362.5 (702.9) | 23.8 (27.3) | 56,732 (213,614) |
| The same at 560 a second | 973.6 (4,629.8) | 437.7 (1,967) | 701.2 (1,917.9) | 156.3 (174) | 63,829 (264,637) |

For the library's put, 0.4.1's generator counts the liars with the honest replicas. A `SET` is at 2.5 times its floor of 28 µs, and the 1,000 connections at 1.7 times their 40 µs.

## Other set-ups

The same two builds ran alternately, with `KEYS=200000 SETTLE=2 DURATION=3`. Four set-ups ran at a time, on eight cores each and one disk, so they are noisier and their writes are slower: 0.4.1's `SET` gave 5,558 here and 8,683 alone.
The four were `ORDERED=1`, which is the gateway's default; `GROUP_COUNT=4`; `FAULTS=1` and then `LIARS=0`; and `VALUE_BYTES=16384 KEYS=10000` and then the merchant with the usual values. No answer was wrong.

| Load, a CPU-second | 0.4.1 | 0bdc85c1 | Ratio of medians | Against 0.4.1's best run | Failed calls: 0.4.1 | 0bdc85c1 |
|---|---|---|---|---|---|---|
| Ordered: `SET` | 5,539; 5,558; 5,753 | 4,823; 4,915; 6,575 | 0.88 | 0.85 | 0; 0; 0 | 0; 7,631; 0 |
| Ordered: get | 74,265; 73,352; 77,088 | 65,375; 74,844; 69,855 | 0.94 | 0.91 | 0; 0; 0 | 0; 0; 0 |
| Ordered: wallet | 21,887; 21,604; 18,341 | 24,289; 26,158; 25,234 | 1.17 | 1.15 | 0; 0; 0 | 0; 0; 0 |
| Ordered: lone `SET` | 128; 141; 114 | 127; 161; 135 | 1.05 | 0.96 | 0; 0; 0 | 0; 0; 0 |
| Ordered: lone payment | 33; 43; 30 | 51; 53; 44 | 1.55 | 1.19 | 0; 0; 0 | 0; 0; 0 |
| Four groups: `SET` | 4,843; 4,780; 5,367 | 7,436; 8,950; 9,542 | 1.85 | 1.67 | 0; 0; 0 | 0; 0; 0 |
| Four groups: wallet | 11,446; 10,490; 10,521 | 22,596; 21,070; 22,646 | 2.15 | 1.97 | 0; 0; 0 | 0; 0; 0 |
| Four groups: payment | 189; 216; 180 | 509; 597; 563 | 2.98 | 2.61 | 86; 10; 159 | 25; 0; 0 |
| f = 1: `SET` | 14,434; 11,567; 13,364 | 20,849; 24,446; 22,949 | 1.72 | 1.59 | 0; 0; 0 | 0; 0; 0 |
| f = 1: wallet | 26,592; 32,964; 34,316 | 53,018; 39,455; 65,857 | 1.61 | 1.54 | 0; 0; 0 | 0; 0; 0 |
| f = 1: payment | 856; 926; 865 | 1,647; 1,633; 1,670 | 1.90 | 1.78 | 0; 0; 0 | 0; 0; 0 |
| No liars: `SET` | 9,330; 10,849; 9,867 | 15,114; 14,484; 15,672 | 1.53 | 1.39 | 0; 0; 0 | 0; 0; 0 |
| 16 KiB: get | 9,922; 9,648; 9,106 | 9,340; 11,471; 10,054 | 1.04 | 1.01 | 0; 0; 0 | 0; 0; 0 |
| 16 KiB: 1,000 connections | 2,332; 2,125; 2,025 | 3,153; 2,656; 3,515 | 1.48 | 1.35 | 1; 8; 184 | 0; 0; 0 |
| Merchant | 1,093; 1,002; 763 | 1,756; 1,680; 1,966 | 1.75 | 1.61 | 0; 0; 0 | 0; 0; 0 |

| Load | A second: 0.4.1 | 0bdc85c1 | Ratio of medians | p50 in ms: 0.4.1 | 0bdc85c1 | p99 in ms: 0.4.1 | 0bdc85c1 |
|---|---|---|---|---|---|---|---|
| Ordered: `SET` | 38,050; 26,475; 25,123 | 17,749; 9,485; 18,190 | 0.67 | 189; 281; 322 | 438; 897; 403 | 502; 729; 799 | 913; failed; 897 |
| Ordered: get | 368,604; 375,808; 371,562 | 249,949; 284,655; 264,285 | 0.71 | 22; 21; 22 | 32; 28; 30 | 40; 41; 39 | 58; 52; 57 |
| Ordered: wallet | 129,719; 124,439; 110,596 | 97,804; 98,964; 105,562 | 0.80 | 118; 121; 135 | 160; 167; 144 | 270; 268; 295 | 279; 309; 313 |
| Ordered: lone `SET` | 280; 303; 241 | 219; 294; 243 | 0.87 | 3.23; 3.07; 3.76 | 4.13; 2.77; 3.73 | 10; 6.82; 11 | 9.86; 10; 9.41 |
| Ordered: lone payment | 93; 122; 74 | 132; 159; 101 | 1.42 | 10; 8.64; 13 | 6.85; 5.5; 9.34 | 20; 15; 25 | 18; 25; 18 |
| Four groups: `SET` | 29,009; 25,750; 25,402 | 50,413; 41,080; 59,639 | 1.96 | 266; 311; 326 | 160; 201; 136 | 514; 545; 569 | 274; 442; 215 |
| Four groups: wallet | 75,465; 68,710; 68,950 | 141,302; 123,611; 145,011 | 2.05 | 198; 193; 184 | 91; 116; 87 | 348; 336; 297 | 152; 408; 139 |
| Four groups: payment | 1,261; 1,391; 1,185 | 2,381; 3,436; 3,038 | 2.41 | 532; 508; 737 | 200; 156; 193 | failed; 967; failed | 819; 791; 352 |
| f = 1: `SET` | 75,440; 28,994; 38,044 | 83,605; 54,188; 75,656 | 1.99 | 104; 276; 138 | 94; 116; 105 | 185; 684; 942 | 169; 403; 186 |
| f = 1: wallet | 93,248; 148,777; 161,286 | 256,607; 109,552; 292,842 | 1.72 | 195; 110; 99 | 56; 251; 58 | 635; 309; 352 | 101; 573; 119 |
| f = 1: payment | 1,869; 1,939; 1,961 | 5,670; 5,215; 6,285 | 2.92 | 303; 297; 309 | 97; 107; 87 | 545; 569; 516 | 451; 276; 211 |
| No liars: `SET` | 57,689; 70,773; 63,343 | 92,195; 57,841; 96,903 | 1.46 | 139; 111; 125 | 87; 134; 82 | 232; 188; 216 | 142; 279; 143 |
| 16 KiB: get | 46,169; 47,694; 45,072 | 40,506; 52,382; 47,189 | 1.02 | 166; 168; 175 | 189; 161; 171 | 342; 246; 255 | 541; 211; 414 |
| 16 KiB: 1,000 connections | 14,059; 11,863; 11,221 | 22,789; 18,228; 25,252 | 1.92 | 207; 232; 254 | 83; 227; 80 | 360; 676; 1,016 | 163; 537; 143 |
| Merchant | 3,145; 3,145; 2,720 | 5,881; 5,618; 7,168 | 1.87 | 313; 322; 358 | 145; 146; 142 | 381; 401; 492 | 553; 709; 167 |

A p99 is "failed" where over 1% of the calls failed.

**With the default order, pipelines serve 20 to 33% fewer calls a second than 0.4.1,** which keeps no order. **One of the three runs of ordered `SET`s failed 7,631 calls.** That run sent 15.9 kB a call, and the cause was not traced.
The gains of unordered pipelines hold on four groups, at f = 1 and with no liars. Gets of 16 KiB gain nothing that these runs can show.
A lone payment is faster. A lone `SET`'s median was 3.7 ms against 3.2, which is within the spread of the runs.

## The first version and other stores

These ran earlier on the same day, on eight cores of another machine of the same kind. Cells are operations a CPU-second.

The first whole version, dcf97990, ran with its own generator and liars, on 200,000 keys with 2,048 calls in flight, for 4 s a run.
The others come from `KEYS=200000 DURATION=3 bench/peers`, and none of their calls failed. etcd 3.5.16 had 2,048 calls in flight, and served five gets to a put on Zipf keys in place of the wallet mix.
Valkey 9.1 had 8,192 in flight, an fsync for each write, and two replicas that it did not wait for. Neither had TLS.

| Load | First version | etcd, three members | etcd, seven members | Valkey |
|---|---|---|---|---|
| `SET`, or etcd's put | 1,996; 2,168; 1,939 | 5,167; 5,937; 6,488 | 3,644; 3,781; 3,262 | 76,536; 75,765; 74,268 |
| Put, library | 1,524; 1,852; 1,727 | | | |
| Get | 14,989; 14,356; 14,059 | 12,320; 12,759; 12,669 | 14,234; 14,952; 12,445 | 525,565; 539,587; 548,292 |
| Wallet mix, pipelined | 7,137; 6,370; 6,890 | 7,175; 8,329; 7,555 | 6,298; 8,133; 6,613 | 205,900; 186,296; 201,974 |
| Wallet mix, 1,000 connections | 5,577; 5,314; 5,507 | | | 37,804; 36,202; 36,602 |
| Transfer | | 1,478; 1,545; 1,462 | 892; 988; 754 | 14,193; 14,869; 12,977 |
| Payment | | | | 11,636; 11,531; 11,034 |
