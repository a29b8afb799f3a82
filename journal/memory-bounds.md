# Keeping the bounds on memory

Three stated bounds did not hold in 0.5.0: a gateway's 4 GiB, a replica's `memory_bytes`, and the return to the live keys' size that the stage `drops` checks.
All figures here are from the optimised debug build on four cores of a crowded machine, unless they are the testers'. Memory is anonymous resident memory. No cgroup was used, so no kill was seen or ruled out.

## Near the limit

A thread reads the resident memory, as often as growth at 4 GB a second could reach a *mark*. Past the mark it purges in small pieces every 10 ms, has the other threads give up their cached blocks and empty pages, and turns huge pages off.
A gateway's mark is 2 GiB. Its budget also counts what is resident beyond 1.5 GiB, since no purge frees a page that has one live block. A replica's mark is 1 GiB under its memory, or two thirds of a small one.

A replica's budgets for staged writes, replies, sessions, recent batches, holds, the index's headroom and the threads of a start shrink with what a full index leaves. Their full sizes add up to about 2.3 GiB, which is taken as 3.

| Load | 0.5.0 | Now |
|---|---|---|
| Five bursts that each fill a gateway's budget | 4,286 to 4,613 MiB | 2,297 MiB |
| Small keys, until a replica of 512 MiB refuses them | 702 MiB | 356 MiB |

| Rejected | Why |
|---|---|
| mimalloc's own settings | They cost a tenth of the CPU at any size, and a tester's longer bursts passed 4 GiB with them too |
| Give the index less | Clusters that are nearly full would refuse writes after the upgrade |
| Refuse to start under 512 MiB | Tests and drills fill an index with a tiny `memory_bytes`, and an idle replica needs under 50 MiB. It warns, and keeps the budgets of 512 MiB |

## After a burst

The journal blamed huge pages, and so did I. With them off the stage still failed, at 84 MiB where 71 were allowed. It had five causes, and each hid the next.

| Cause | Found by | Fix |
|---|---|---|
| The cache of values held up to 64 MiB of dead ones, which each `DEL` had read | A sampling profile: all else that was live came to 16 MiB | It is freed once it is twice the store's size |
| Only a thread itself can give up its cached blocks and its empty pages | With no cache and no huge pages, 90 to 110 MiB stayed | Each `free` looks at a counter, and tidies when it has changed |
| A replica that answers `status` in a loop uses 5% to 8% of a core, and so was never idle | The stage's own polling. A trial without it had passed | *Quiet* is now under a quarter of a core for 10 s |
| The log kept its 128 MiB of slack for good, which was 61 to 69 MiB with ordered pipelines | The stage's bound on the disk | That slack is at most four times the last 20 s of writes |
| A shrinking index kept its headroom, and had 148 KiB where 116 were allowed | The stage's bound on the index | It takes none under half of its greatest size |

Huge pages stay on for a busy process. A quiet one [that has given memory back](cost-of-ordered-gets.md#the-loss-was-huge-pages) turns them off, since the kernel otherwise fills the purged holes again: one idle replica grew from 156 to 183 MiB in 24 s.

| The fullest of seven replicas | At first | Under load | Afterwards | Allowed |
|---|---|---|---|---|
| Ordered pipelines | 60 MiB | 193 | 75 | 124 |
| Unordered ones | 48 MiB | 96 | 54 | 112 |

The stage runs with the default order again. Transactions leave up to 256 hidden status records, and no command counts those, so that run waits for the live keys and at most 256 more. It ended with three more. The stage `drops-counted` is the earlier run, with the exact count.

## The cost

- With 512 MiB, against 32 GiB at the same time on the same cores, a replica did 0.94 and 0.95 as many small `SET`s a CPU-second. With 20 kB values it did 0.92 and 1.33, which is noise. Neither run reached the mark, and the cost past it was not measured.
- A process under a quarter of a core has no new huge pages, which [cost about 7%](allocator.md) of its CPU. Each `free` has one more load and comparison. Neither was measured again.
- A server of 32 GB has 87% of the budgets that it had, and one of 4 GiB has 39%. A smaller budget refuses a burst sooner, forgets batches sooner, and ends a backup's hold sooner.

## What is left

The limits on credentials and revocations, open writes and waiting prepares are counts that do not shrink, since they decide which calls succeed. Namespaces that fill those can still take a small server past its memory.
A start reads the newest segment whole, which is up to 128 MiB.
