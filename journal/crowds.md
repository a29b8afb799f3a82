# Crowds through gateways, and changes under load

The aim is that 5,000 callers on one key get 80% of the rate that 500 get, and that with no fault nothing ends as unknown. `bench/crowds` checks that, and each total.

These runs had ten servers, the gateways and the callers on four cores of a shared machine with 32. The first table is one run at a load of about 45.

| Load | Gateways | 500 callers, a second | 5,000 callers | Share | Not applied | Unknown |
|---|---|---|---|---|---|---|
| Payment | 1 | 1,947 | 1,703 | 87% | 35,817 | 0 |
| Push | 1 | 5,269 | 5,562 | 106% | 13,687 | 0 |
| Limiter | 1 | 5,837 | 12,114 | 208% | 0 | 0 |
| Payment | 8 | 1,919 | 1,783 | 93% | 35,541 | 0 |
| Push | 8 | 4,990 | 3,571 | **72%** | 36,829 | **1** |
| Limiter | 8 | 9,914 | 18,877 | 190% | 0 | 0 |

## Pushes through eight gateways

Nothing collapsed, but this case missed both aims. At a home each push is a transaction, and in a standing queue it gets its seat with half of its time left. Two changes were tried, in one run each at a load of over 130.

| Build | 500 callers, a second | Share with 5,000 | Unknown |
|---|---|---|---|
| Unchanged | 1,786 | 87% | 1 |
| A refused seat is reported only at seven eighths of the timeout | 1,547 | 96% | 243 |
| The same, and under overload a call waits only a fifth of its timeout | 1,090 | 96% | 646 |

Both were dropped. The machine was too noisy to blame them for the unknown outcomes, but nothing showed that they help. The case stays open: a last run without them, at a load of about 90, gave 76% and no unknown outcome.

Four more were built and dropped. These are test builds on four shared cores, at loads of 67 to 116.

| Build | Share with 5,000 | Unknown |
|---|---|---|
| Unchanged | 35%; 55%; 43% | 0 |
| A call waits an eighth of its timeout for a seat | 54% | 0 |
| The origin, and not the home, holds a refusal back until seven eighths | 20% | 308 |
| Both | 49%; 68% | 0 |
| Four times the seats | 31% | 441 |

Outcomes were unknown only in runs that fell below a third. A home's work for each refused push was not profiled, and is the next suspect.

## Changes of the map

`replacing_a_server_fails_no_call` and `adding_a_group_fails_no_call` run scripts, pushes, sets and reads through two gateways, at f = 3 with three liars. They check every reply, and passed 18 of 18 times. Their timeout is a minute, so they do not show that a change is quick.

With the default timeout, 2,000 operations of the wallet mix and 50 payments a second gave these errors.

| Change | At a load of 45: mix, payments | At a load of over 140 |
|---|---|---|
| Replacing a server | 0, 0 | 0, 99 |
| Adding a group | 0, 314 | 115, 535 |

The 314 led to [a bug](bugs/shared-connection-never-catches-up.md). The last column has its fix, but its servers were starved of CPU and memory.
Two more runs with the fix, at a load of about 100, still failed calls. Replacing failed 16 and 0 payments. Adding a group failed 125 and 179 payments, and 0 and 6 of the mix. None was unknown. Nobody has shown that a quiet machine fails none.

## Commands that outlast their timeout

Recorded loads had commands of 2.8 to 3.4 s, beside disks that stalled for 2.8 s. So two of four servers were paused for as long, under twelve kinds of command from three kinds of caller.
Only the `EXEC` of a caller with no name (3.2 s) and ioredis's pipelined writes (3.0 s) took over 1.7 s. The manual states both, and those loads had both. Their records were not kept, so this is not proven of them.

## A route that grows longer

A client takes added delay for a queue, and its least delay rises by only 1 ms a second. Past the target of 100 ms its limits collapse, which would explain the wide `MGET`s that failed after a jump.

A rise of 20 ms a second passed that test, and one client's overload of 90 s, whose queue keeps draining. But a queue that many clients share never drains. In a model of 64, it grew to 595 ms within 15 s, where it stays under 135.
That risks unknown writes under any overload to spare a rare delay, so it was dropped. Servers that report their own queueing [tell the two apart](queue-or-route.md).

## Weighed again, and not built

- **Sparing a half-closed caller.** TCP shows a close and a half-close alike until the gateway writes. So that would also spare a write that was given up, which could replace a later one. A wait of seven eighths of the timeout was tried later. It spared the caller, and four tests of cutoffs then failed. Nor would it help to tell them apart, since ioredis gives up by a half-close. Two later runs through two gateways refused 0 of 1,176 and 6 of 1,222.
- **A slow answer on a slow clock shortens a lifetime.** The client can't tell that from a slow question on a right clock. Adding the whole delay makes `PTTL` show more than was set.

## On a quiet machine

`DURATION=4 bench/crowds` ran three times on `8be29ff3`, on 32 cores that ran nothing else. Cells give the rate of 5,000 callers as a share of that of 500. No call ended as unknown, and every total was right.

| Load | One gateway | Eight gateways |
|---|---|---|
| Payment | 105%; 92%; 114% | 112%; 120%; 104% |
| Push | 92%; 104%; 99% | 88%; 87%; **78%** |
| Limiter | 160%; 188%; 133% | 193%; 187%; 196% |

With only 500 pushers, up to 1.5% of the pushes were refused. `bench/gateway-change` failed no call in its three runs, and its longest gap was 271 ms. Three bursts of 5,000 puts saved all.
