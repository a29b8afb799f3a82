# Tuning waves and gets

## The problem

[Ordered pipelines](ordered-pipelines.md) are the default. For a CPU-second they did 0.47 of the unordered `SET`s, 0.55 of the gets of fresh keys and 0.46 of the wallet's mix. Their rates were further behind, at 0.29, 0.50 and 0.28. Unordered gets were also short of their target.

The runs here started two new gateways in front of one lasting cluster, with f = 3, three `mixed` liars, 200,000 keys, 8,192 callers and stores in memory. They took 2 s each, on eight quiet cores of a busy machine, in builds without LTO.
Equal runs differ by a fifth. So small changes ran as the two gateways of one run, and each one's CPU was divided by its own commands. No answer was wrong.

## Where the wallet's time went

A log of each wave and attempt showed that the reads were the load. A wave of a thousand reads of Zipf keys meets writes in each pass, gives up after three, and goes to the home to lock its keys. So does every such wave in the next second.
There each key is prepared, fetched twice and left, at about three times the cost of two passes, and all writers of the hot keys wait meanwhile. But the writers run in waves too, so there are gaps between their commits, and a few more passes often find one.

## Each change

| Change | Load | Before | After |
|---|---|---|---|
| [Waves of up to 1 MiB](large-attempts.md#the-first-window) | Wallet, a CPU-second | 16,000 and 16,100 | 13,900 to 19,900. No gain is shown |
| A wave of over 64 reads makes up to six passes, within an eighth of its time. The trial had five, and no limit | Wallet, a CPU-second | 17,800 and 18,200 | 20,300 and 24,100 |
| | The same, a second | 51,000 and 52,000 | 72,000 and 95,000 |
| After a wave, the next waits 16 µs for each of its callers, within an eighth of the first one's time | Wallet, a CPU-second | 19,400 and 23,600 | 24,400 and 25,200 |
| | The same, a second | 76,000 and 89,000 | 109,000 and 112,000 |
| | `SET`s a second | 21,300 and 23,900 | 21,000 and 26,600 |
| An attempt of over 32 keys validates a prepared key by its fingerprint | The wallet's bytes a call | 3,830 and 4,040 | 3,640 and 3,740. Its CPU is within the noise |
| A lookup prefetches its next stride, and the executor its next results and their plaintexts' ends | The client thread's µs an unordered get | 5.46 | 5.00 |
| That, and a pass checks each name while it is in the cache, and copies no version | The same for an ordered get | 6.57 | 5.84 |

The last three rows were built together. The two last also have a change to the allocator between their builds.

**The lull.** A thousand callers need several milliseconds to come back, so a wave of 1,024 was followed by one of 24 and one of 1,000. The small one took as many rounds, and held keys that the large one needed.

**The validation.** A key whose write has the same fingerprint gives the same get, unless it is an intent or has a deadline. Those two are still fetched. `tests/transactions/waves.rs` has the schedules, and catches both new mutants.
The simulator's model of a register gave a get another fingerprint than a prepare, and now gives the same.

## Where it stands

These are ordered pipelines as shares of unordered ones, from `bench/main-job` with 200,000 keys and 3 s a load. The first column is one pair of runs of a release build. The second is two pairs without LTO.

| Load | Before | After | Target | The rate's share, before and after |
|---|---|---|---|---|
| `SET`, a CPU-second | 0.47 | 0.43, 0.47 | 0.3 | 0.29, and 0.28 to 0.32 |
| Gets of fresh keys | 0.55 | 0.61, 0.71 | 0.9, for idle keys | 0.50, and 0.50 to 0.57 |
| The wallet's mix | 0.46 | 0.57, 0.63 | 0.65 | 0.28, and 0.40 to 0.49 |

With a round trip of 30 ms, the ordered wallet served 17,600 and 17,800 calls a second, against 8,400 before. Ordered `SET`s of 16 KiB did 435 and 288 a CPU-second on crowded cores, against 522 and 301, which settles nothing.
One unordered run of the wallet had 63 calls time out, while the machine's memory was full.

## What gained nothing

| Idea | Result |
|---|---|
| Prefetching a deep pipeline's next steps and replies | The serving thread took 2.60 and 2.70 µs a get, against 2.69 and 2.69 |
| Never going home at once, but always making the passes first | The wallet did 18,700 to 20,300 a CPU-second. Remembering for a second is better |
| Asking all members only when a quarter of the keys are split, in place of an eighth | The unordered wallet did 35,900 and 36,600, against 34,300 and 36,500 |
| Shorter caution after a liar's failure | Not tried. Once a gateway knows its liars, 89% of its large lookups of gets are narrow, and half of the rest are surveys |

## What stands between this and the floor

| Load | Why |
|---|---|
| Ordered `SET`s | Each key is written twice, and its intent holds both values, so it sends 15 kB in place of 6. Half is therefore the most for a CPU-second. The rate is that of one home's client thread, at about 40 µs a key, since waves of random keys all meet |
| Ordered gets of fresh keys | The second pass doubles the replicas' work, from 4 µs to 8. That alone holds them to about 0.7. Keys that have been idle for ten seconds take one pass, and did 0.80 and 0.92 in release builds before these changes |
| Unordered gets | The gateway takes 4.8 µs in a release build. The kernel has 13%, hashes and ciphers 14%, and copies 12%. A result of some 300 B is copied seven times on its way to the connection, at under 1% each |
| Unpipelined calls | The gateway's one `sendto` for a reply is 22% of its time and its reads 6%, mostly inside TCP. All waits and timers together are under 3%, so merging wake-ups can gain little |

Two designs could close more, and each needs a model first.

- **A wave of reads that only reserves its keys at the home.** The home's scheduler already keeps its other attempts out, so two passes could replace the prepares. Lone writes do not go through that scheduler, so it must learn when to stop trying.
- **[One pass for keys that all members call final](large-attempts.md#what-was-turned-down).**
