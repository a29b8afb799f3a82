# Blocking pops

A worker had to poll, each empty `LMOVE` cost a signed write, and Celery failed on `BRPOP`.

## A series of ordinary pops

A blocking pop is its non-blocking form, repeated. A try that finds nothing is left out of the replies, and any other outcome ends the command. So each element goes to one caller for the reason that it does with `LPOP`,
and an unknown outcome is never tried again. Waves, lanes and homes know nothing of waiting.

At first the first try was to go into the pipeline at once, like any write. But a closed connection's pop must take nothing, while its earlier writes still run, and the check for that sees only the connection. So every try goes alone.
That opened another hole: once the error of a timed-out write had been sent, the connection counted as caught up, and the pop behind it ran. An unanswered pop now counts as an unsent reply.

## Learning of an element

| Option | Why not, or the result |
|---|---|
| Gateways tell each other of pushes | They link only when they contend, and the library writes with no gateway |
| Follow the stream of changes | Its cost grows with all of the namespace's writes, and not with the waiters |
| Replicas tell of a key's next write | It would be the quickest, but is new state at the replicas, and liars need a poll behind it anyway |
| **Read each awaited key every 80 ms** | Chosen. A read is only a hint, so no answer rests on it |

Only the last was built. Figures are for the dev profile and f = 1 on loopback, on three cores of a machine at a load near 100.

| Waiters | Gateway's share of a core | Four replicas' | Signed writes while they wait |
|---|---|---|---|
| None | 1.0% to 1.5% | 5% to 8% | 0 |
| 1,000 on one key | 3.3% to 3.7% | 6% to 8% | 0 |
| 1,000 on 1,000 keys | 7.0% to 7.4% | 8% | 0 |

So the aim of 5% is met for shared keys, and missed in this build for a key each. Of that, the client's thread takes 3.7%, the thread that starts the reads 2.4%, and each other thread's heartbeat 0.3%.
The release build of 7b681c58, at f = 3 on an idle machine, took 5.0%, 4.7% and 4.5% in three spans of 10 s with 1,000 waiters on 1,000 keys, and 1.2% with none. So it just meets the aim.
Replacing the lookout's ordered tables by a queue made it simpler and no cheaper. A gateway whose waiters arrive together can enter itself in the roster of homes, which is one write.

From a push's reply through another gateway, a waiter was answered in a median of 47 to 56 ms, and at worst in 94 ms, over 90 tries. A thousand waiters on one key were all answered 77 ms after one push of 1,000.
The bound is 80 ms, a get and a pop. That is three round trips for a pop's first key. A later key or a move takes a transaction, and so at least one more.

## A pop of nothing

A pop with several keys first takes a snapshot of its sources. If all are absent, it takes effect at that instant and changes nothing, whatever its target holds.
It leaves no cutoff and ends no write of unknown outcome, but nor does an `LPOP` of an empty list, and the connection's own such writes are settled before the snapshot.
A pop that finds an element pays for that snapshot, unless the lookout has just seen one. Remembering which keys were busy would save it, but the first empty pop would then write. Pops that a wave merges share its transaction as before.

## Under faults

Eighteen callers took about 2,000 elements through three gateways, by `BLMOVE`, `BLPOP` and `BRPOP` of two keys. There were two groups and a liar, and two of the gateways were killed or frozen eight times in all.
In three runs, no element was lost, given twice or invented.

## Dramatiq needs `KEYS`

Its test passed 19 times in 20. One call in a thousand tidies up, and calls `KEYS` inside the script if any process has been silent for a minute, which a fresh cluster in CI never shows.
A listing reads the whole namespace and is no snapshot, so a script can't have one. The manual gives a broker whose script names those keys, and the test now tidies up at every call. The stock broker does not work.

## Valkey's tests

Of the 126 in `unit/type/list` and `unit/type/zset` that name a blocking pop, 113 pass, as do the twelve in `unit/scripting` that do not use `FUNCTION`. Three failed at first for real causes:

| Test | Cause | Fix |
|---|---|---|
| `BLMPOP` and `BZMPOP` with several waiters | Tries that are woken together run in any order, and one with `COUNT 10` took all | Only those are woken together who can all have their counts |
| Fairness while pipelining | A new pop took the element before the lookout had seen it | It joins the line if anybody sleeps on its keys. It still tries once the line stands still, to find mistakes |

Ten of the other 13 need `SORT`, `CLIENT LIST`, `UNBLOCK`, `PAUSE` or `NO-TOUCH`, or counters of `INFO`. Two expect a waiter to have its element before the push is answered. One wants other words in the error for a hexadecimal timeout.

The new forms moved the differential test's random sequence onto two scores that Valkey spells with 17 digits, where other digits are as right. It now accepts such a spelling if it is the same double.
