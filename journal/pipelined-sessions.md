# Pipelined sessions, and the speed of a rebuild

## The problem

A [pass](passes.md) had one request in flight on each session, and each new session listed from the watermark again. [A distant copy](bugs/distant-copy-never-catches-up.md) and
[a merge beside liars](bugs/merge-restarts-with-a-liars-session.md) never ended under load. A large store also needs 120,000 keys a second to be rebuilt in four hours, and at 60 ms one lookup at a time allows 8,500.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How many requests are in flight? | From 1 to 16, answered in order. The window shrinks when a reply takes 100 ms longer than the fastest did | A fixed 16. On a slow link, lookups would time out in the queue, and receipts would wait behind fetches. That is by reasoning |
| Does a listing need a fixed end? | No. It ends if it is faster than live writes | A fixed end misses a key that is overwritten meanwhile. Leaving out what receipts have shown would make a newcomer fetch whole batches, with other slots' writes. Neither was built |
| What outlives a session? | Its hints, and a cursor that holds while the peer's process lasts. A feed only grows, so the listing shows all that a new one would | A durable cursor, which would need durable hints |
| Who lists? | Everyone. A page grows fourfold, up to 4,096 tops, unless others have named half of it. It then falls to 64 | Large pages for everyone took 2.07 times the writes' bytes, against 1.47 |
| How is a key judged? | One that f+1 voters hold as final, and as expected, takes a short way. A random test holds that to the full rule | The full rule for every key, which builds a tally twice |
| When does an answer become a hint? | When its lookup is over, or before the listing's cursor or end passes it. Most never do | At once, which put every key in nine tables |
| What if a key is written after it was listed? | The peer's later answer replaces its hint | Keeping the listed bound, which took lookups for ten more seconds |

The model of passes has the cursor and the replaced hint. `as-built` passed 10,000 runs with both, and both mutations of the cursor fail. `mutants/sessions.toml` has 12 mutants of the real code, and a test catches each.
A random storm found one mistake before it landed: a liar's answer above every ceiling replaced a hint, which could then never be dismissed.

## What each step gained

These are single runs of `bench/hour-away`, with ten members and no link-time optimisation. Where a row has several changes, they were not measured apart.

| Step | Setting | Before | After |
|---|---|---|---|
| The short way, and hints that wait for their lookups | Overloaded cores, hiding liars | 45 µs of the main thread for a key | 12 µs |
| A voter spends half of its time catching up, and not a quarter | Idle cores, hiding liars, a million missed keys | 927,000 in 25 s | All in 20.8 s |
| Replaced hints, a first lookup that waits for its last voter, and forwarded votes that are checked together | The same, with an empty disk | 243,000 of 1.1 million in 25 s | All in 17.8 s |
| A listing waits until its last pages are in lookups, so its hints stay in the cache. The replica and the store were tuned meanwhile | Idle cores, an empty disk. No liar before, and three that list nothing after | 67,000 keys a second | 102,000 |

With no liar, the build before the third row reached 93,000 keys a second, and the one after it 67,000 with temporary counters. That row also halved the size of a fetch. Whether that, the counters or the host made the difference is not known.
The main thread is the limit, and no function has more than 6% of its samples.

## Against 0.3.0

Each cell is one run on 32 idle cores, with f = 3, 30,000 live operations a second, `AGED=0` and `COLD=0`. The bytes are those from peers, over 710 B a key. Requests add about 160 B more, by estimate.

| Return | Liars | Build | Keys | Seconds | Bytes | Get p99 in ms, before and during | Put p99 |
|---|---|---|---|---|---|---|---|
| An empty disk | List nothing | 0.3.0 | 1.1 million | 9.3 | 1.04 | 1.5, 2.6 | 5.2, 6.4 |
| | List nothing | New | 2.1 million | 20.5 | 1.17 | 10, 12 | 15, 16 |
| The same, with a member down | List nothing | 0.3.0 | 1.1 million | 9.6 | 0.98 | 1.5, 2.4 | 5.7, 6.5 |
| | Hide | New | 1.1 million | 17.0 | 1.47 | 15, 15 | 20, 21 |
| Missed writes, with a member down | List nothing | 0.3.0 | 1 million | 9.6 | 1.02 | 1.4, 2.7 | 5.4, 6.7 |
| | Hide | New | 1 million | 17.4 | 1.20 | 12, 13 | 16, 18 |

The bytes meet the target of 1.9. **The rebuild misses its 120,000 keys a second,** at 102,000 where 0.3.0 made 118,000.
The p99 stays within 1.5 times, but of a baseline that is seven to ten times 0.3.0's for gets. In the one run whose baseline was 3.3 ms, with no liar and an earlier build, it rose to 6.4 ms, which misses the target.

`bench/live-change` had three mixed liars, 400,000 keys and 60,000 operations a second. No operation failed. **A change is slower than in 0.3.0, and pauses keys for longer.** That was not profiled.

| Change | 0.3.0: seconds | Longest operation | New, in two builds: seconds | Longest operation |
|---|---|---|---|---|
| Replace a member | 5.2 | 0.12 s | 14.6, 8.4 | 0.8 s, 2.8 s |
| Add a group | 6.5 | 0.32 s | 27.5, 23.9 | 2.2 s, 1.2 s |

By reading, a switch starts every session over, so each newcomer lists ten seconds of writes from every old owner. Keeping cursors across the switch is the next thing to try.

## Steady writes

At 4,000 puts a second beside mixed liars, the passes had about 14% of an honest replica's samples, spread over polls, receipts and serving the liars' own merges.
A poll now skips its bookkeeping for the sessions that have not changed. Beside hiding liars, checking forwarded votes had 41% of a replica's samples, and they are now checked in batches. Neither gain was measured.

## What is left

The stage `storm` passed once and failed once, on six overloaded cores. In the failed run three honest disks were lost while all three liars were still merging, which left four voters.
The merge from all ten then did not end in 76 s, beside liars that took a new incarnation every 7 s between them. Liars may stall such a merge by design, but whether anything else held it back was not established.
