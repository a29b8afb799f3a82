# Payments at the limits

Payments failed with no fault [beside other payments](bugs/merchant-waits-twice.md), [at a cold start](bugs/recalled-payments-stay-in-line.md), and [at a crowded home](bugs/crowded-home-keeps-its-keys.md).
A temporary trace gave each attempt's members, their ages, the ends of its steps and the client's places, and each gateway's rosters, links and recalls.

**All figures are from eight cores of which the host took 34 to 50%,** at f = 1, in the quick profile or the tests'. Each is one run, so only large differences count.

## A merchant beside other payments

The merchant got 600 payments a second through four gateways, while its customers paid each other.

| The others | Failed before: the merchant's of 8,400, and theirs | After |
|---|---|---|
| 1,300 a second, which with the merchant's is about 60% of saturation | 64, and 78 | 0, and 0 |
| 3,000 callers with no pause | 4,204, and 28% | 842 and 1,581, and 25 and 30% |

Under that overload the rest fail behind single attempts of 700 ms or more, in which the servers had stood still.

| Option | Verdict |
|---|---|
| Let a hot key's transactions pass the queue | Not built. An overloaded merchant would have no bound |
| One pool, and two queues that share it equally | Not built. The pool shrinks to 512 places, and the merchant needs 2,000 |
| **Two pools, each of which follows its own attempts** | Chosen. It adds no threshold. Waves stay in the first, since they would fill both |

The second pool begins twice as large as the first. With 2,048 places one attempt took them all, the next had only a list's spill, and the rest waited for a third.

## A cold start

Sixteen new gateways got 600 payments a second at 30 ms, and were killed before the next start. The cells have the payments that failed in each start, of 1,800.

| Build | Starts |
|---|---|
| Before | 14; 1,337; 693; 1,244 |
| With the three changes to recalls | 0; 52; 0; 0 |
| The same in two more runs | 0; 0; 641; 87; 0; 1; 72; 1,314. Then 11; 2; 0; 0; 668; 0; 199; 1; 1,092 |
| Late members also fail alone | 0; 0; 35; 1,538; 547; 1,092; 177; 3 |

Traces of the worst of those starts showed [one more cause](bugs/late-member-fails-its-attempt.md), and gateways that took up to a second to find their home among 64 to 123 dead ones.
**Its fix shows no gain here,** and the later starts still fail. The changes were not measured apart. Joining the roster at the start would save about 250 ms more. It was not built, since an idle or distant gateway could then become the home of all payments.

## Other starts

These did not fail, so nothing was changed for them.

- At 600 payments a second and 30 ms, a home was killed twice and frozen once. The longest payment took 1,130 ms of its 1,500. The next home's first attempt waited about 600 ms for the dead one's key.
- A server was frozen for 4 s under the same load. Under 1,000 payments a second a group was added, and a server was killed and returned after 6 s. No payment took over 512 ms.

## A crowded home

| Option | Verdict |
|---|---|
| A crowded home moves to the end of the roster | Not built. That moves every group's home, and with four gateways the last is the home of the updates |
| It stands aside whenever it waits for its core | Not built. Every gateway of a saturated machine would, with nothing failing |
| **Only once it has failed a write, and for a gateway that has room** | Chosen. A load that fails nothing is not affected |

Of 1,000 payments a second beside eight busy programs, 49% failed before. Afterwards 1,667 failed in the first seconds, and in another run none from the sixth second on. Beside three such programs, 289 failed in 8 s before, and 2,157 in a change of homes that took 4 s.

## Costs

| Load of `bench/main-job`, a CPU-second | Before | With the pools and the recalls |
|---|---|---|
| Transfer, f = 3 | 668; 601 | 659 |
| Merchant, f = 3 | 939; 885 | 780 |
| Payment, f = 3 | 386; 372 | 302 |
| Merchant, f = 1 | 1,472; 1,608 | 1,793 |
| Payment, f = 1 | 849; 681 | 808 |

Both builds failed payments on those cores. The differences go both ways, so a loss of 5% is neither shown nor ruled out. Why [a payment's median rose](speed-of-0.5.1.md) was not found.
