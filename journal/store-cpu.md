# The store's CPU

Once gets travelled as columns, the store was their largest cost. In a `perf` profile of `bench/cpu` (300,000 keys of 300 B, three liars,
8,192 in flight, 8 cores), the index took 17% of all CPU under gets, the liars' own lookups included. Under puts the commit threads took 12%,
and compaction 16%. The scrub took 0.4%, and was left alone.

## How it was measured

The virtual machine has no counters for instructions or cycles, and other work kept its load between 14 and 60 on 32 cores. The same
lookup took from 117 to 177 ns in runs a few seconds apart, so comparing two builds showed nothing. Instead a temporary switch chose among the
variants inside one process, for each 8,192 keys, each commit or each move, and the thread's CPU time was added up for each variant.
Where it says "ten stores", ten copies of the `measure` example shared 8 cores, as a group's replicas do in `bench/cpu`.

## Fingerprints

The floor is one hash, one lock and one search. With 64 keys that stay in the processor's cache, that takes 40 to 64 ns. The rest is waiting for
memory: a table that is 90% full keeps a key about five cells from its home, so a lookup needs about six cache lines and not one.

Nanoseconds a key, at a million keys, in three runs:

| Variant | | | |
|---|---|---|---|
| `prefetch`, and then `fingerprint` for each key | 208 | 178 | 219 |
| `fingerprints`: one hash and one lock a key | 168 | 124 | 177 |
| **The same, fetching each key's six lines together**, and not one line of every key in turn | **144** | **102** | **156** |
| Four lines | 144 | 105 | 155 |
| Eight lines | 154 | 111 | 165 |
| Fetch the home cell, estimate the key's place from that cell's hash, and fetch five cells there | 142 | 111 | 151 |

So the one call gained 19 to 30%, and the order of fetching 12 to 18% of what was left. The estimate needs fewer lines but a second wait, and gained
nothing. A lock for each key remains. One lock for the whole index was set aside untried, since a writer that was descheduled or regrowing a table would
then stop every read.

## Values

`try_value` builds no proof, and reads a short block onto the stack. It took 2,500 to 2,650 ns, against 2,650 to 2,760 for `try_record`: a median gain of 5% in five
alternating runs, both with the lookup included. In the cluster's profile most of a value's cost is the kernel's: the system call, finding the page, and copying 2 KiB of
cold memory. The whole block must be read, since one checksum covers it. So little room is left without a new format or mapped files, and a mapped
file would block the event loop on a cold page.

## Compaction

A move read up to four times its bytes into one buffer, and a move is four commits long. With large commits the bytes had left the cache
before their checksum was taken, and again before they were copied to the new frame. Now 256 KiB at a time pass through one buffer, and only the current
records' ciphertexts are kept. That is one more copy, but of bytes that are in the cache.

Nanoseconds a moved record, with its write and sync, in ten stores of 300,000 keys. Each figure is one run.

| Records in a commit | One large buffer | **256 KiB at a time** | 64 KiB at a time | 256 KiB, and an allocation for each ciphertext |
|---|---|---|---|---|
| 100 | 1,766 | 1,775 | 1,773 | 1,924 |
| 500 | 1,573; 1,572; 1,488 | 1,385; 1,338; 1,358 | 1,396; 1,332; 1,372 | 1,504; 1,460; 1,427 |
| 2,000 | 2,191; 1,958; 2,279 | 1,628; 1,504; 1,505 | 1,389; 1,493; 1,514 | 1,645; 1,432; 1,697 |

Values of 16 KiB gained 17% in one run and 63% in another. Those of 1 MB stayed within 6% either way. Reads of 64 KiB were no better in most runs, and would wait for
the disk four times as often. Compaction of a log that is not in the page cache was not measured.

## Commits: nothing that paid

The profile put a commit's largest costs in copying records, in the index and in clearing the bits of superseded records, all of them waits for memory.
None of these cut the store's cost by 2%, since commits are about half of it, so none was kept. The figures are medians for commits of 500, averaged over ten stores, in one run.

| Variant | Nanoseconds a record |
|---|---|
| As it is | 1,089 |
| Touch the ciphertexts and paths of 32 records before copying them | 1,121 |
| Extend the frame's checksum after each block, while the block is in the cache | 1,107 |
| Look a namespace's bounds up once for each run of its records | 1,072 |
| Find all the superseded records' ordinals first, and then clear their bits | 1,058 |
| Fetch each key's lines together, which came with `fingerprints` | 1,077 |
| All of these | 1,091 |

## In a cluster

Two alternating pairs of `bench/cpu` runs, as above, with the profiler attached. The builds differ in other commits too.

| | Before | After |
|---|---|---|
| Gets: the honest replicas' index, as a share of all CPU | 14.6%, 12.3% | 8.9%, 8.5% |
| Gets a CPU-second | 46,000; 51,000 | 46,600; 54,800 |
| Puts a CPU-second | 10,800; 14,500 | 11,400; 13,300 |

The index's share fell by a third. The totals moved by less than the noise, and compaction's gain could not be seen: it comes in bursts, and took
from 1% to 16% of a profile of 3 s before the change, and 13% after it.

## What is left

`is_surely_below` takes 20 ns alone, but its check of the namespace's bounds took 1.8% of the cluster's CPU under puts. The likely cause is that the commit thread
keeps writing those bounds on another core. Single lookups in the index took 1% more at the honest replicas. A call for a whole column of heights could overlap both waits. It was not tried.
