# One budget for a gateway's memory

## The problem

The manual said to give a gateway 4 GiB, but its [separate bounds](bugs/requests-within-limits-kill-a-gateway.md) added up to more. Reading every command showed growth that none of them counted.

| What | How much |
|---|---|
| A `ZUNION` of 4 million three-byte members, whose keys hold 16 MiB | About 640 MiB by estimate, on each of eight workers |
| `LPOS` with `COUNT 0` | 48 bytes for each match, in up to 64 MiB of one-byte elements |
| The index of a page | 8 bytes for each element, so up to eight times the page |
| The reply for a set of tiny members | 14 times the set, built before its size is known |
| Values on their way, session buffers, and copies of a transaction's values | Each within a limit of the client, which no gateway's bound included |

## Options

| Option | Verdict |
|---|---|
| Shrink each bound until the sum fits | Rejected. Each would be too small by itself, and three earlier audits had each missed something |
| Count every allocation by hand in one ledger | Rejected for the second reason. It would also reach through the library and the network layer |
| Read the resident size | Rejected. The allocator gives memory back late, so an idle gateway could go on refusing |
| An allocator that fails past a limit | Rust aborts when an allocation fails |
| Measure in the allocator, and set memory aside before large work | Chosen |

The first four were judged by reading, and not built.

## The design

`heap` counts what is allocated. Each thread reports after 256 KiB, so an allocation touches no shared counter. The libraries for this, such as `cap`, have a shared one.

The budget adds *charges* to that figure: for a call's keys, for a slow script's heap, and for each wide command of a slow run. A charge comes before the work and lasts through it, so such work counts twice for a while, which errs on the safe side.
Charges wait in lines by purpose and size, and the lines' shares only divide the budget. The first in line that finds no room is refused after 0.2 s.

Setting 128 MiB aside for every slow script would have let only four run. So a script gets 4 MiB at first, and runs again with 64 MiB if that is too little. The gateway remembers which scripts needed it.

## Results

One run each, on three busy cores, under a cap of 4 GiB of data.

| Load | Before | Now |
|---|---|---|
| `a_gateway_that_is_capped_at_4_gib_survives_a_mix_of_the_largest_requests` | An allocation failed, and it aborted | A peak of 1,516 MiB |
| 5,100 connections with 16 kinds of large request, none of which read a reply | Not run | 2,599 MiB |
| The same, with a timeout of 60 s | Not run | 2,767 MiB |

## What stays

Replies of replicas are counted only as they arrive, so the budget can be passed by what operations that have begun bring in. The client's own limits bound that.
The allocator's resident size has been up to twice what is allocated. So 2 GiB is enforced, and 4 GiB is a measured margin.

Every `quorate` command has the counting allocator, servers too. Its cost in CPU was not measured.
