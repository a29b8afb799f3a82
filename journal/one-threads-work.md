# What a large attempt costs its thread

## The problem

One client thread runs all of a merchant's payments, and all waves whose keys overlap. They served 5,200 to 6,200 payments and 21,700 `SET`s a second, and the targets were 10,000 and twice that. **Neither was reached.**

The host took 40% to 50% of the cores' time throughout, and rates were a third to a sixth of those above. So no rate here can be compared with a target. The builds had no LTO, and f was 3.
Most trials ran both builds at once, each in its own namespace of one cluster with no liars, with a timeout of 20 s. Round trips were tripled to match the slow machine. **Equal runs differed by a tenth, and at times by a quarter.**

## The thread computes

In a log of its turns, a merchant's thread waited for about a tenth of the time. With waves it waited for a little more, and at a distance for a third or more.

| Share of the thread | One merchant | Ordered `SET`s |
|---|---|---|
| Sockets and TLS | About 19% | About 29% |
| Sealing, opening, hashing and signatures | About 11% | About 13% |
| The rest of the client's rounds | About 42% | About 41% |
| Attempts, with their members' tasks and functions | 28% | 17% |

The first two rows are the floor for two writes of each key on ten members. So the targets leave the other two rows under half of their time, and for `SET`s a seventh.
In the profile of 0.5.0's release build, the 55 largest lines together had 27% of the samples, and none had 2%.

## What was kept

| Change | Gain |
|---|---|
| **An attempt's last prepares go with its full batches.** A batch of 1,024 leaves at once, and shuts the window. The rest waited for its answer, so a large attempt often took a round more | Waves at a round trip of 90 ms: 5,709 and 4,296 a second, against 3,574 and 3,838 |
| Rows, keys, locks and results are prefetched with the writes that they point to. Holds that end together share one timer, where each had a place in a heap. A delta prepares its search only if the anchor's start is there | A `SET` took 57.4 and 55.7 µs of the thread, against 60.2 and 60.0 |
| With that, the allocator prefetches along a run of mimalloc's blocks, a batch prefetches its rows and ciphertexts, and an attempt finds a key by its id's first bytes | 54.7 and 51.7 µs in the same runs |

The changes within a row were not timed apart. In the profile, the deltas' search fell from 3.4% to 0.8%, the heap from 0.7% to nothing, and the search for keys from 2.5% to 1.3%.
**For the merchant, the last two rows are within the noise.** Its thread took 0.92 to 1.10 times as long as before. Unordered `SET`s took 0.94 and 1.03 times.
With all of it, and that day's changes to routing, the thread took 0.82 and 0.97 times as long for an ordered `SET`, 1.02 for the merchant, and 0.99 and 1.11 for a get. Those runs had three liars.

`the_prepares_that_fill_no_column_take_no_round_of_their_own` tests the first row.

## What lost

[The patch](../experiments/one-threads-work.patch) has all but the last.

| Idea | Result |
|---|---|
| Seal and send 256 or 512 writes a turn, so that they stay in the cache and the members begin sooner | The thread took 1.0 to 1.2 times as long. Members that get batches together sign one vote for them all, which is the likely cause |
| Write to a socket once 32 or 64 KiB wait | 0.88 to 1.28 times, in nine pairs |
| Tidy an attempt only once the next has sent its intents, so that the tidying fills a wait | The merchant's rate rose by 5% to 13% at 60 ms, and not at all with no delay. Waves gained 25% and lost 7%. It needs another wait with a timer, and saves no CPU |
| Begin an epoch at once if those that wait for keys fill it | No gain was seen |
| Admit two attempts of waves, so that one prepares while the other commits | The rate was 0.88 to 1.16 times. The slowest call took 2.7 to 3.0 s against 3.3 to 4.3. **It is the next thing to try,** beside payments, which wait for the same places |
| Prefetch a slab's next free place | Gets took 4% longer in both runs of a build that had it. It was not timed apart |

**My wrong guess** was that cache misses are most of the time, and that prefetching would save a third.

## The window's limits stay

[Three limits](large-attempts.md#the-first-window) date from before attempts stopped waiting for their own client. Each was removed in turn.

| Removed | Result |
|---|---|
| The wider first limit of ordered pipelines | `thousands_of_callers_that_begin_at_once_on_distant_servers_are_all_served` fails calls. That test has no engine, and so no deadlock |
| The limit on first waves, and the equal share | Among the gateway's tests of pacing, waves, crowds and deadlines, only their own fail. With both gone, the slowest call of a cold start took 5.9, 8.1, 6.4 and 5.3 s, against 4.3, 4.9, 4.4 and 6.1 |
| Only the limit on first waves | 5.2, 4.5 and 4.4 s, against 5.9, 5.7 and 4.6. With these values the limit on bytes comes first anyway |
| Only the equal share | 5.3, 4.9 and 3.5 s, against 6.1, 4.7 and 5.1 |

So one of the last two may be needless. These runs can't tell, since their timeout was too long for the window ever to narrow.

## Scripts that mostly decline

A busy key lost 29% of its rate once [reads stopped locking absent keys](bugs/reads-store-records.md). By the code, the cause is the round that this adds. A declined payment's order stays absent, so it is validated after the intents are saved.
The key then takes an attempt in every third round in place of every second, which is a third less. The validation can't go beside the intents, since it must follow them. This was read, and not measured again.

## What stands in the way

- **A key passes through the client's row and call six times,** for its prepare, its offer, its intent, its tidying and the end of each write. Only a path that moves a whole column at once could halve that. It would be a second implementation of the write.
- **Waves that overlap share one thread,** and over a quarter of its time is sending each key twice to ten members.
- **Cold starts still fail on a slow machine.** 8,192 callers need 5,500 `SET`s a second to stay within the timeout, and the slowest call takes twice the median. This machine did not give that, so twenty starts without an error were not shown.
