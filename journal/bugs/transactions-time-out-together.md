# Thousands of transactions in flight timed out together

**Found by** the developers' own benchmark, which had errors with no known cause at 4,096 transfers in flight.

**Cause.** Every transaction began its attempt at once. Each added an entry to one of the client's 16 status records, which are rewritten whole, so each attempt made the others dearer. The rate fell until the wait reached the timeout.
Attempts then failed half done, many in their commits, as unknown.

The first fix was undone, and the second stands.

**The fix that failed.** A client runs 256 attempts, and more only while that does not slow them. It uses the window that bulk jobs already had. The others wait in order, and one that has less time left than an attempt has lately taken is refused as not applied.
While a group saves nothing, its attempts could have every place, so the limit is then lifted.

These are single runs of 12 s, with four servers and two client processes on four cores of a busy machine. The later two had the first version of the rule for refusing.

| In flight | Build | Transfers a second | Errors |
|---|---|---|---|
| 4,096 | Before | 687 | 3,290, of which about 800 were unknown |
| 4,096 | After | 1,987 | 0 |
| 12,000 | After | 1,617 | 17,137, of which 17,016 were refused as overload and at most 82 were unknown |

**Rejected.** The first version refused a waiting attempt once it had under ten rounds left. One slow read in a burst then refused all who waited, though they had time. Merging all that wait would be faster still,
but unrelated transactions would fail each other.

**Why it was undone.** Those runs had no distance. An independent tester of the fix, a model, put 800 connections that looped on `MSET` 50 ms from an idle cluster. They committed 212 in 8 s, where the build before committed 7,423.
With 1,500 at 35 ms it was 42 against 13,878. The window began far too small for that distance, and each place then went to the oldest waiter, which had barely time left and failed. Only a commit could widen the window.
That is worse than the old bug, and needs fewer callers. Serving the newest waiter first under overload is the next thing to try.

**Why a fixed bound will not do.** At a round trip of 150 ms, an attempt takes much of a gateway's timeout, so the bound must be above any number that a distant cluster can serve. A near cluster already slows down at a few thousand.

## The fix

A transaction takes a place for each key before it enters the scheduler, so one that waits has no entry, promise or key. It differs from the failed fix in three ways.

- It begins with 2,048 places, and never has fewer than 512. They double while others wait and attempts are prompt, and halve while attempts are slow.
- It times only from an attempt's intents to its commit, which waits for no rival. Slow means twice the unloaded time and 125 ms, so distance is not taken for load.
- The oldest waiter gets a place only if it has an eighth of its timeout and three such times left. That made serving the newest first needless, and keeps a client's order.

A refusal first came as soon as it was certain. Callers that tried again at once then took the CPU: with 12,000 connections on three cores of a busy machine, a gateway kept 61% and 56% of its rate with 512.
Held until seven eighths of the timeout, refusals left it 110% and 77%.

These are transfers a second with 16,000 in flight, on 8 cores with ten members and three liars, before refusals were held. None ended as unknown afterwards.

| Through | Before | After | After, with 512 in flight |
|---|---|---|---|
| The library | 0, 1, 0 | 3,759, 4,403, 6,139 | 3,297, 3,987, 4,082 |
| Two gateways | 0, 0, 0 | 2,324, 2,452, 3,979 | 3,435, 4,048, 5,391 |

**Tests.** [overload.rs](../../crates/quorate-engine/tests/transactions/overload.rs) has a burst, ten times the capacity with a stall of 3 s, and the distances that undid the first fix.
The mutants `every-transaction-begins` and `distance-is-overload` fail there.

## Two later fixes

The author of `bench/overload` found both with it, on four cores of a busy machine.

- **A standing queue gave every place to one with no time to spare.** With 16,000 in flight through the library, 312 ended as unknown, and the rate was 76% of capacity. While a newer one waits, a transaction now needs twice the margin. Two runs then had no unknown outcome, at 106% and 120%. No test shows this.
- **A hot key let the limit grow without end,** since its attempts stay prompt. Nearly all who were admitted then waited too long for the key, and were told that it was locked. With 16,000 callers one merchant got 28% of its capacity.
  The limit now stops growing while 512 wait for keys, which gave 94%. `a_crowd_on_one_key_is_refused_as_overload_and_not_admitted_to_wait_for_it` fails without that.

These are single runs of uniform transfers through two gateways, with ten members and three `mixed` liars on an idle machine. The build has the first of those fixes. None ended as unknown.

| Load | 32 cores | 8 cores |
|---|---|---|
| 512 in flight | 6,227 a second | 5,958 |
| 16,000 in flight | 97% of that | 64% |
| Ten times the capacity | 111% | |

On 8 cores the gateways share the CPU with the replicas, and spend about 200 µs on each of 10,000 refusals a second. That cost has no peak, and lies in reading, parsing and answering seven commands.
An earlier build, which was slower with 512 in flight and set no timer to [recall](../homes.md) a transaction, kept 76% there.

With 16,000 connections that offered 3,113 a second and retried, all replicas were stopped for 3 s. The next four seconds served 4,623, 6,622, 6,330 and 4,041.

## What stays a limit

- **A client whose rounds take over 3 s can be aborted on every try,** if another wants its keys. Nobody can tell it from a client that has crashed, and those may hold a key for only 10 s. A sign of life would itself take three rounds.
  A patience that doubles without end would let a crash or a thief hold a key as long, and would not be enough, since a turn lasts 2 s at most. `known_issue_a_client_that_needs_over_ten_seconds_to_commit_is_aborted_on_every_try` shows it, with turns that never lapse.
- **That patience was later built,** as `LONG_PATIENCE` in [limits.patch](../../experiments/transactions/limits.patch): eight doublings, up to 600 s. That test's client, whose rounds take 12 s, then commits, after asking others to wait for 20 s. A crash at that point would hold its keys as long, and waiters must grant any entry up to 600 s.
  That trades a refusal of the slow client for a stall of all the others, past the 10 s that the manual promises. It was taken out.

## The figures of the fix that was undone

These are transfers a second through the library, at f = 3 with three liars on an idle machine of 32 cores, in three alternating runs of 3 s without LTO. The later build has all of that day's fixes.

| Load | Before | After |
|---|---|---|
| transfer.toml, 1 in flight | 118, 116, 112 | 123, 114, 113 |
| transfer.toml, 512 in flight | 3,160, 3,624, 3,446 | 3,216, 3,301, 3,434 |
| transfer.toml, 4,096 in flight | 2,041, 2,405, 1,763, with 18, 128 and 18 errors | 3,121, 2,753, 3,277, with none |
| merchant.toml, 512 in flight | 3,995, 3,570, 3,825 | 3,727, 3,655, 4,080 |

New seeds passed after these changes to transactions: 40,000 of the model, and 2,000 of the whole cluster.
