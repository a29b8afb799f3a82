# Testing the first fixes of 0.5.1, and what they cost

All testers were models, and none had written the code. The machine had 32 cores and a load of 70 to 160 throughout.

## Three testers of 0.5.0

Each had about 40 minutes, beside the developers.

| Part | What held | Finds |
|---|---|---|
| The core | 690,000 recorded calls under faults and all 50 attacks. Its checkers rejected planted faults | One: [a script's time went back](bugs/fast-writer-drops-a-scripts-time.md) |
| Clients | 23,000 random scripts and transactions against Valkey | Eight. Three lost data: [a delete behind its failed read](bugs/delete-follows-its-failed-read.md), ioredis's pipelines of large values, and [a pop past its timeout](bugs/pop-outlasts-its-timeout.md) |
| The operator's tools | 78,000 payments in restore points, exports and streams | Eight, of which [a stale export](bugs/export-resumes-an-old-state.md) was worst |

The core's tester left out the triggers of three known bugs, and did not check upgrades, restores or salvages.

## Four testers of the fixes

Each had about 25 minutes, and the changes to read. They made 23 finds, and 15 of those were regressions from 0.5.0. That is about one for every three fixes, although each fix had passed its own script and test.

| Part | Finds | Regressions | The worst |
|---|---|---|---|
| The gateway's connections | 9 | 7 | Signals stayed blocked after a restart into 0.5.0, so a removed user kept writing |
| Transactions and lists | 4 | 2 | The new recipe for Celery lost jobs under gevent |
| Backups and the upgrade | 5 | 4 | A killed restore chose the point of a later one |
| Recovery and the store | 5 | 2 | Read errors that passed still lost keys |

The worst regressions came from state that a fix had added, and that outlived its occasion: a blocked signal, a restore's bookmark, a key's fence, a scan's lease. Each bug's file has its second fix. A fifth tester tried those for about ten minutes, and found two more regressions and one incomplete fix. [The list of bugs](bugs.md) has them as failed reads, and large writes on small servers.

What held:

- A cluster of 0.5.0 was upgraded under load, one process at a time, with no failure in 26,000 calls.
- At f = 3 with three liars, 104,000 calls of any command on four seeds, and 117,000 in deep pipelines on two, showed no anomaly. That checker must let a `SETTLE` follow a failed write.
- 23,000 races of given-up writes with their remedies had no late write, where 0.5.0 had about half.

No tester tried the fixes for liars' head starts, late values and streams beside a liar, or a gateway near its bound on memory.

## A second reader of the changed tests

It found nine tests that had become looser than their changes justified, four of which no developer had listed. Eight are as strict again. The ninth is the mutant `pop-passes-a-failed-write`, which now needs two edits, so nothing shows that its guard is needed by itself.

## Cost

This is 8422bb8e against d326cbb6, in three alternating runs on a quiet machine, of `ORDERED=1 KEYS=200000 SETTLE=3 DURATION=5 bench/main-job`. Each cell has the median and the range. No call failed.

| Load | 0.5.0, a second | Now | 0.5.0, a CPU-second | Now |
|---|---|---|---|---|
| `SET` | 23,447 (22,528 to 28,672) | 25,395 (23,757 to 28,672) | 6,216 (5,954 to 7,514) | 6,875 (6,397 to 7,650) |
| Get | 278,319 (274,541 to 282,914) | **245,241** (244,569 to 272,736) | 73,242 (70,467 to 75,083) | **63,590** (63,304 to 72,691) |
| Wallet | 148,371 (123,389 to 149,310) | 137,346 (134,136 to 156,394) | 28,669 (26,153 to 29,127) | 26,551 (25,856 to 29,265) |
| Transfer | 9,599 (8,528 to 10,645) | 9,712 (9,536 to 10,524) | 1,556 (1,430 to 1,625) | 1,523 (1,495 to 1,636) |
| Payment | 5,844 (5,387 to 5,872) | 5,691 (5,600 to 5,760) | 1,034 (979 to 1,070) | 1,014 (1,004 to 1,048) |

Gets are about 12% slower, and the gateway's CPU for each rose from 7.0 to 7.2 µs to between 7.5 and 8.4. That is not traced. [The changes to memory](memory-bounds.md) and the new work for each request in `Connection` are the suspects. The other medians lie within the old ranges.

Three more costs were each seen once, on busy cores:

- A busy key whose scripts mostly write nothing lost 29% of its rate at a round trip of 20 ms, since [reads no longer lock absent keys](bugs/reads-store-records.md). [That adds a round](one-threads-work.md#scripts-that-mostly-decline).
- Ordered bulk writes at 30 ms, on two or three shared cores, failed in 6 of 8 starts, where 0.5.0 failed in 2 of 6. One late wave now [closes its connection](failed-pipelines.md), and so fails all that waits on it.
- A stopping gateway closes a waiting pop with no reply. A restart during a stall lost 3 of 1,088 elements so, which was not compared with 0.5.0.

## Checks of the whole

On d326cbb6, with the release build, every stage of `tests/promises/run` passed, and so did 4,000 new seeds from 955000000. The stages that upgrade from an earlier release were not run.
Of 64 new or moved mutants, 62 were caught. One escaped and one had a test that failed by itself. Both tests were then mended, but those mutants were not run again.

The whole suite then showed that [the fix of a starved copy](bugs/a-followers-pulls-starve-a-copy.md) failed two of the simulator's tests, and it was undone.
