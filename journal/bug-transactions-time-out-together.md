# Thousands of transactions in flight timed out together

**Found by** the developers' own benchmark, which had errors with no known cause at 4,096 transfers in flight.

**Cause.** Every transaction began its attempt at once. Each added an entry to one of the client's 16 status records, which are rewritten whole, so each attempt made the others dearer. The rate fell until the wait reached the timeout.
Attempts then failed half done, many in their commits, as unknown.

**Fix.** A client runs 256 attempts, and more only while that does not slow them. It uses the window that bulk jobs already had. The others wait in order, and one that has less time left than an attempt has lately taken is refused as not applied.
While a group saves nothing, its attempts could have every place, so the limit is then lifted.

These are single runs of 12 s, with four servers and two client processes on four cores of a busy machine. The later two had the first version of the rule for refusing.

| In flight | Build | Transfers a second | Errors |
|---|---|---|---|
| 4,096 | Before | 687 | 3,290, of which about 800 were unknown |
| 4,096 | After | 1,987 | 0 |
| 12,000 | After | 1,617 | 17,137, of which 17,016 were refused as overload and at most 82 were unknown |

**Rejected.** The first version refused a waiting attempt once it had under ten rounds left. One slow read in a burst then refused all who waited, though they had time. Merging all that wait would be faster still,
but unrelated transactions would fail each other.

**Tests.** In `an_overload_of_transactions_commits_what_it_can_and_refuses_the_rest`, all 3,000 fail without the fix. `a_stalled_groups_transactions_do_not_keep_every_place` covers the lifting.

## What stays a limit

- **A client whose rounds take over 3 s can be aborted on every try,** if another wants its keys. Nobody can tell it from a client that has crashed, and those may hold a key for only 10 s. A sign of life would itself take three rounds.
- **Transfers to one merchant from one pipeline make about 90 a second.** A connection's commands on one key must take effect in order, so each is an attempt of its own. With 256 in flight the wait passes the timeout.
  A new run had 798 errors in 8 s. All were `NOTAPPLIED` before the command had started, which is what the manual promises for overload. Joining a connection's transactions into one would be faster, and was not tried, since no answer is wrong.

## Cost

An attempt that finds a place pays nothing. At a distance, a burst of over 256 takes a few more attempts' time while the window grows.

These are transfers a second through the library, at f = 3 with three liars on an idle machine of 32 cores, in three alternating runs of 3 s without LTO. The later build has all of that day's fixes.

| Load | Before | After |
|---|---|---|
| transfer.toml, 1 in flight | 118, 116, 112 | 123, 114, 113 |
| transfer.toml, 512 in flight | 3,160, 3,624, 3,446 | 3,216, 3,301, 3,434 |
| transfer.toml, 4,096 in flight | 2,041, 2,405, 1,763, with 18, 128 and 18 errors | 3,121, 2,753, 3,277, with none |
| merchant.toml, 512 in flight | 3,995, 3,570, 3,825 | 3,727, 3,655, 4,080 |

New seeds passed after these changes to transactions: 40,000 of the model, and 2,000 of the whole cluster.
