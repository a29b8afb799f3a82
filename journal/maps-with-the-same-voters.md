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

- **A new group on the same eight cores.** Ten processes start at once, and for 300 ms the home's thread got 0.4 of a core at most. Each takes under 0.1 s of CPU to start, shake hands and ask for its first pages, before any backlog can make it rest. The copy then leaves about one core idle.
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
