# Hot keys among many gateways

## The problem

[At full size](where-the-time-goes.md), uniform calls passed alone and so did payments, but their skewed mix failed. A hot put took 100 ms where another took 34, and the [homes](homes.md) mostly waited.

`bench/skewed` shows the same on one machine: 16 gateways, four groups at f = 1, a round trip of 8 ms, 20,000 calls a second of the wallet mix and 300 payments. A hot put took 101 ms, and a cold one 34.
Every figure here is one run of the quick profile, on a machine whose load was 45 to 200. Two runs of one build differed by up to four times once a load was near collapse, so **only the large differences count**.

## An update is one write

Only a transaction could wait for consent, so a home ran each `SET` as one. That is three signed rounds, after waiting for the last attempt. It left intents for the key's readers, and merged the `SET` with payments.

| Option | Verdict |
|---|---|
| No home for a plain `SET` | A gateway's `SET` must check and leave [cutoffs](given-up-writes.md), so no other write can absorb it. Sixteen gateways would take sixteen turns. A third of the writes are swaps in any case |
| Attempts that open their entry ahead | Two signed rounds and half a wait, and still the intents. On paper only |
| The last write of each home, noted in the value | A slow home writes on after its origin has left it, so the note would have to be for each origin |
| Consent to a ballot | The home could then sign nothing else at that ballot, and an undecided ancestor may be known only by its fingerprint |
| **Consent to the sealed write** | Chosen |

The home merges a key's waiting updates as any client does, seals the write, and holds it back from its batch. It shows each origin the header and digest, with the replies. Once all have consented it signs, and keeps its promise, so the next write needs no prepare.
That is as if each origin had sent the write itself when it consented, so a later `SETTLE` ends it for the same reason. After a refusal the write is never signed, and the others run again under a new ballot.

An origin whose home falls silent has the next home *adopt* the write: a call begins as if it had made that write and been preempted. It prepares a higher ballot and follows the key's trails, which is the code that every preempted update runs.
Replicas keep those headers for 10 s, and not across a restart. So such an update can end as unknown where a transaction could not, just as one at its own gateway can. A list's update is still a transaction, since it may spill.

| | Before | After |
|---|---|---|
| A hot put's p50 and p99, ms | 101, 187 | 51, 93 |
| A cold put's | 34, 123 | 41, 75 |
| A hot swap's | 96, 182 | 48, 88 |
| 5,000 writers of two keys beside `MGET`s, a second (`bench/hot-readers`) | 16,300 | 27,500 |

On 56 machines a hot put then took 1.4 to 2 times a cold one, and no call timed out. Updates now go home from four gateways on, not eight. That follows from the count of rounds, and was not measured.

## Payments that share a payer

The next run at full size lost half of its payments with idle cores. There were five causes.

1. **All waiting transactions became one attempt,** so a rival at one payer's key held up every merchant. Now only those that their keys connect are merged. Through two saturated gateways that cost nothing: 663 and 632 payments a CPU-second, against 635 and 639. The p99 of cold merchants fell from 483 and 522 ms to 299 and 352.
2. **A merchant had several homes.** A transaction went by the most used of its *hot* keys, and a gateway knew as hot only the keys at which it had met a rival itself, or that had led before. So one chose the balance, another the history, and a third a payer who had once collided.
   Each such choice made more rivals. Now a count-min sketch counts every key of every transaction, and the most used leads. This was found by reading.
3. **Homes were dealt by group,** so three quarters of the payments that met at a payer were at different homes. Now all transactions share the first gateway until that is busy.
4. **A home that left any key lost all followers** to their origins, whose attempts then got in its way. Followers now go wherever their leader's share has gone.
5. **So did a home with a backlog,** since hot writes counted against the followers' room. The origins' small attempts then took the cores and the payers' keys, so the backlog never ended. Only followers count now. A counter showed this: the home's followers fell to none while it was half idle.

These are payments alone, from 6,000 payers through 16 gateways at a round trip of 36 ms, and 1,000 a second. The runs were a minute apart.

| Build | p50 to cold and hot merchants, ms | Failed, of 5,000 |
|---|---|---|
| With 1 | 1,614 and 1,868 | 1,335 |
| With 1 and 2 | 389 and 582; on a busier machine 1,753 and 1,974 | 56; 1,425 |
| With 1, 2 and one home that leaves nothing | 183 and 231 | 0 |
| The same, but it may leave keys, without 4 | 262 and 610 | 104 |
| With 1 to 4 | 226 and 283 | 0 |

At 2,000 a second from 20,000 payers and a round trip of 20 ms, every way of dealing homes still collapsed until 5. Each of these runs followed 4 s at 300 a second.

| Build | Served, a second | p50 and p99 to hot merchants, ms | Errors | A CPU-second |
|---|---|---|---|---|
| With 1 to 4 | 1,348 | 930, failed | 4,822 | 221 |
| With 1 to 5 | 1,990 | 206, 365 | 0 | 615 |

The keys that only updates use have no such ties. They are still dealt by group, from the fourth gateway on, so that the home of the payments has no others.

**Two ideas lost.** Without followers, light payments through eight gateways cost twice the CPU: 123 a CPU-second against 250, and through two 199 against 255.
And a waiting transaction reserves all of its keys, so one that waits for its payer can hold up its merchant. Letting later ones pass it for a third of its timeout served 439 and 506 a second, beside 570 and 466 without. [The patch](../experiments/passing-waiters.patch) is kept.

## A gateway that stands still

| Case | Before | Now |
|---|---|---|
| An origin is frozen | Every home held its hot keys for a quarter of the timeout, and then ended the link. The origin came back to no home, and contended with them all | A home waits two or three ticks, and twice the longest that this origin has lately taken. It then dismisses that origin's writes, which are sent again, and keeps the link |
| A home has lost the servers | It was checked once a write had timed out | It is checked once it has got no job done for four ticks. If it fails, its jobs are withdrawn in time for the next home |

With 1 and the first of these, a frozen home's other callers had a p99 of 183 ms and a p99.9 of 317, against 241 and 381 (`CASES=freeze-home RATE=4000 bench/failures`). Neither had an error.

In a network namespace, the home of four gateways was cut off from the servers for 3.5 s. Before, each other gateway failed about 40 calls, four of them as unknown, and served almost nothing more. Now none failed, and the longest took 546 ms.

## Crowds, afterwards

Through two gateways, 16,000 transfers in flight got 103% of the rate of 512, and ten times the capacity 112%, with no unknown outcome (`bench/overload`). Through eight, 5,000 payers got 111% of the rate of 500, and 5,000 pushers **60%** (`bench/crowds`). No earlier build ran beside these.

## What stands between this and the floor

- **A cold start.** When 16 gateways begin at the full rate, their first attempts contend until the roster has an entry, and 200 to 400 payments fail in the first seconds.
- **Followers still run at their origins** beyond 2,048 at one home, so a longer backlog could feed itself as in 5.
- **A hot update's consent.** With 14,000 a second at one home, 90 to 104 ms of each write's 124 to 147 passed before its consent was complete. Each update has its own future, question and answer on the one thread that serves the links.
- **Readers that lock.** An `MGET` of keys that keep changing takes their turns at the home for 240 to 330 ms, and 65 of them failed in the last run. That had 44,000 writes a second, of which none failed or took over 500 ms, but the third key's took up to 643.
- **One merchant** gets 5,300 to 6,100 transfers a second from 1,024 callers on eight cores, through one, two or eight gateways, as it did before this work. One of four runs through one gateway failed 470 calls, which was not traced.
- **Pushes are still transactions** at a home, and wait for seats there. That is the likely cause of their 60%.
- **One thread runs all of a home's transactions,** at about 280 µs a payment. Helper clients could take them by their leaders, but would meet at the payers as two homes do.
- **One queue for each key** was not built. The line, carrying, the combiner and the windows all remain.
