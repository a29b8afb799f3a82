# Maps that keep the voters

[The first work on switches](switching-under-load.md) left a replacement at three times the calm p99, and a new group at five. This traces what remained, with that entry's method: f = 3, three `mixed` liars, three gateways, 5,400 operations a second, 3,000 customers and eight cores.
The builds had no LTO, and the host took up to a core. **Each figure is one run.**

## The problem

A change has three maps, and only the second changes any key's voters. Yet each made every write in flight prepare again, alone. At a home with 400 such calls, the client's thread then signed one batch in 100 ms, where it had signed ten, and attempts took 210 to 320 ms in place of 50.
A profile of those moments was flat, at about 130 µs a call. Each call sends ten members a release and a prepare, and hashes ten copies of the value.

## Options

| Option | Verdict |
|---|---|
| Make a call that is alone cheaper | No part of it took over a sixth of the time |
| End the calls that have signed nothing, and begin them again in a column | Not built. Their releases are lost at the members that have yet to enter the epoch, so most would queue behind their own turns and leave the column. It would also spare no write that has been signed |
| Count the old epoch's votes too | A certificate names one epoch |
| **Send the columns and batches again, at the same ballots** | Chosen |

A member judges a batch by the map that it has when it stages that, and keeps its acceptor while its slots stay the same. So it has always taken late writes from the last epoch. To the client it is as if every session had been opened anew: the rounds drop all answers and ask again, and a batch counts its votes by the new map.
That is done only for the very next map, and only if its layout is the same. A call that is alone, or holds an offer, still prepares again.

| The payments' p99 in the quarter second of a replacement's | First map | Last map |
|---|---|---|
| Before | 370 | 166 |
| With this alone | 152 and 242 | 123 and 153 |

The first map comes as the new server starts, on the same cores.

## Two bugs at the switch

| Bug | The replacement's p99 |
|---|---|
| With the above alone | 297 in a run that met both bugs, and 143 in one that met neither |
| [A newcomer's refusals went unheeded](bugs/newcomer-refuses-unheeded.md), and [failed calls passed each other's ceilings](bugs/calls-pass-each-others-ceilings.md). With both fixed | 100 |

Whether a run meets them depends on which attack the liars have reached, so the two were not timed apart.

## What is left

- **A new group on the same eight cores.** Ten processes start at once, and for 300 ms the home's thread got 0.4 of a core at most. Each takes under 0.1 s of CPU to start, shake hands and ask for its first pages, before any backlog can make it rest. The copy then leaves about one core idle. Half of the load did no better, but other work had taken those runs' idle cores.
- **A provider's return** is slowest before its servers have rejoined, while they open their stores on all cores. Every member's round trip then rose alike, from 7 to 44 ms. No prepare left its column afterwards, so the guess that stale members split the lookups was wrong.
- **The switch itself** still sends the calls in flight off alone. A merge with an undecided key waits a third of a second for a member that has just fallen silent.
- **A home that waits for cores.** When payments failed for seconds, the home's round trip was 50 to 150 ms and the other gateways' 12. Its thread ran for a third of the time, and waited for a core for the rest. On 56 machines, the home was the bottleneck even with no fault, so that is the likely cause of the failures at a provider's return there. They were not reproduced.

## A cold start

`bench/failures` counted the errors of its warm-up with those of its case. All 12 errors of a new group at a round trip of 20 ms came from the load's first second, and the 26 of the earlier entry probably did too. It now shows both counts.

Gateways reach a home 200 to 400 ms after the first payment. A payment that began at its origin before then can hold a payer's key while it waits for a merchant's, and the home's attempt holds that merchant's while it waits for a payer's. Such attempts took 500 to 900 ms, and a merged one that then lost left its members too little time for another.

| Three gateways, 600 payments a second, 20 ms | Payments over 500 ms, in three starts | The slowest, ms |
|---|---|---|
| As it is | 42, 5, 31 | 966, 677, 864 |
| An origin also recalls the transactions that would only follow | 33, 8, 33 | 987, 604, 795 |

So that was not kept. With 16 gateways on eight cores and 1,000 payments a second, **the first second still fails 155 to 245 payments**. Gateways that were in the roster before their first rival would spare that, but each would then write to the store while idle.

## The figures of 0.5.0

These are single runs of the release build of 0bdc85c1, with three liars and 3,000 customers. They had eight cores of their own, on a machine whose other cores were full. Cells are the payments' p99 in ms, each beside a calm run from the same minute.

| Case | 2 ms, 5,400 a second | 20 ms, 3,600 a second | At most doubled |
|---|---|---|---|
| A provider leaves and returns | 142, from 99 | | Yes |
| A server is replaced | 142, from 99 | 274, from 211 | Yes |
| A server is slow | 128, from 85. Gets: 38, from 19 | | Just |
| A group is added | **242,** from 85 | **479,** from 211 | No |

No call failed in them. A build with no LTO, half an hour earlier, gave 138 for the provider and 180 for the replacement, from 87. Its new group gave 565, from 105, as other work began on its cores.

| The other gateways' p99.9, when a home | 2 ms: the aim is a pause of 320 | 20 ms, to hot merchants: 500 |
|---|---|---|
| Stays | 116 | 242 |
| Is killed | 346 | 496 |
| Is frozen | 322 | 672 |

Beyond the calm figure, those pauses are within the aim. But it is also that only the home's own hot keys pause, and one home runs all payments. No other gateway's call failed, except 8 in a run on crowded cores. The frozen gateway refused about 430 of its own callers' calls.

| Crowds | The aim | Measured |
|---|---|---|
| One merchant, beside the wallet mix through 16 gateways: f = 1, 8 ms, 8,000 calls a second | 1,200 a second | 1,194, with a p99 of 185 ms and no error |
| The same at f = 3, 2 ms and 4,000 calls | | 1,212, with 643 ms and no error |
| `bench/hot-readers`: 5,000 writers | No error, and at most 500 ms | No error, and **672 ms** |
| Other keys' p99 beside them | At most doubled | **2.3 times** for gets, and 2.1 for sets |
| The readers | | **229 `MGET`s timed out.** None did in a run with no LTO |
| `bench/overload` through gateways: 16,000 in flight | 90% | 90%, and **75%** with no LTO. No outcome was unknown |
| Ten times the capacity | 90% | **72%,** and 105% with no LTO |
| `bench/crowds` through eight gateways: 5,000 payers, pushers and limiters, against 500 | 80% | 117%, 93% and 192%. With no LTO the pushers got **78%,** and one push was unknown |

A route that grows could not be tried on real processes, since the kernel had no `netem`. It has only [its figure on a virtual clock](queue-or-route.md).
With no LTO and 10,000 operations a second, `bench/distance` gave gets a p99 of 15, 34 and 76 ms at round trips of 2, 20 and 65, against budgets of 7, 25 and 70. It had no error, and other work shared its cores.
