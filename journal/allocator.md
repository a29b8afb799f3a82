# The allocator

## Problem

Profiles of every process had the kernel clearing pages, long after the heaps had stopped growing. Each second, mimalloc 3 gives back all that is free at that moment, however lately it was used.
It does so in pieces of 64 KiB, which also splits the huge pages that it asked for. A batch's buffers come and go hundreds of times a second, so they were faulted in again and again.

## Options

| Option | CPU of a `SET`, after over before | Why not |
|---|---|---|
| Never give memory back | 0.86, 0.90, 0.90 | A burst, or the loading of an index, would hold its memory for good |
| Give back only whole huge pages | Of a put: 0.87, 0.94, 0.96, 1.01 | It still frees the largest buffers each second |
| **Whole huge pages, each minute or once the process is idle** | As the first, between two purges | |

The first two rows are earlier measurements, made with mimalloc's environment variables, which still override the choice. A thread looks at the process's CPU time every two seconds, since mimalloc purges only when it is called.
I wrote here that a process never holds more than it once had in use, so that no stated bound changed. That was wrong, and [the bounds were mended later](memory-bounds.md).

### What an idle process keeps

The stage `drops` of `tests/promises/run` writes and drops 160,000 keys, and then allows a replica 64 MiB more than it began with. Purging only whole huge pages broke that. So after 10 s of idleness a process now also gives back the free parts of huge pages, in pieces of 64 KiB. A busy process does as before.

| The fullest of seven replicas, in MiB, in one run each | At first | Idle, after the drops | Allowed |
|---|---|---|---|
| Only whole huge pages | 47 | 173 | 111 |
| **Small pieces after 10 s of idleness** | 42 | 122, and the least had 97 | 106 |
| Small pieces always, by `MIMALLOC_MINIMAL_PURGE_SIZE=64` | 49 | It failed too, and the figure was not recorded | 113 |

**The stage still failed in 0.5.0,** and was not loosened. In one idle replica 48 MiB of the resident heap were pages of zeros, and 61 were not. The zeros are most likely parts of huge pages that were never written, which mimalloc does not purge since it never freed them.
In a smaller trial, a replica with `MIMALLOC_ALLOW_THP=0` kept 37 MiB where it otherwise kept 97. The threads' caches of blocks may pin pages too.

Huge pages stay on, because turning them off costs about 7% of all CPU. The release ran both ways at once, on eight cores each, four times with the cores swapped in turn. Without them it did 0.91 to 0.95 as many `SET`s a CPU-second, 0.86 to 0.94 as many gets, 0.86 to 1.04 of the wallet mix, 0.91 to 1.04 of the transfers and 0.87 to 0.98 of the payments.
Whether the stage passes without them was not tried.

## Reusing the last block first

mimalloc's own functions took 6.2% of the replicas' and gateways' time under a light wallet. Nearly half of that was one load, of the next free block's address. mimalloc hands out every free block of a page before it reuses one, so a short-lived allocation always gets cold memory.
Another quarter was its path for aligned blocks, which the Rust crate takes for every allocation. [jemalloc and glibc](versus-etcd.md) reuse the last block first, and had been slower overall.

So each thread now keeps a stack of freed blocks for each of mimalloc's sizes up to 32 KiB, with 32 KiB in each. Rust gives the size with every free, so both calls are a few instructions.

| Measure | Without | With |
|---|---|---|
| The allocator's functions, in that profile | 6.2% | About 1.5% |
| Twelve seeds of the simulator, both at once on one core | 3.30 s | 3.13 s |
| Operations a CPU-second, in ten pairs of runs of six loads, both at once on a crowded machine | 1 | 0.93 to 1.18, with a mean of 1.035 |

Some of the misses have only moved to the code that first writes a block. Programs that use the library keep their own allocator, and get none of this.

## What is left

A page that a process touches for the first time costs far more in a virtual machine whose host has yet to back it: 5 ms for a huge page, against 76 µs. That is paid once for each page of the heap, and once for each page that a growing log adds to the page cache.

Two other settings were tried on whole clusters, with both sides at once. Neither is in.

| Setting | Operations a CPU-second, with over without | Why not |
|---|---|---|
| The program's code on huge pages, which needs only `-z max-page-size=0x200000` on this kernel's ext4 | A light wallet 0.91 to 1.00 in four runs. Saturated loads 1.00 to 1.08 in four | Within the noise |
| `SCHED_BATCH`, so that a woken thread preempts none | 1.06 and 1.05 | It helps only where processes share cores, and a loop would wait behind any busy thread |
