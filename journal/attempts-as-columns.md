# Attempts as columns

## The problem

After [cheaper attempts](cheaper-attempts.md), a five-key transfer cost its gateway 313 µs and a payment 511, where a `SET` cost 21. The targets were 120 and 220. Light payments had to cost a third of 0.4.1's, and a payment had to send 60 kB.

Timings here are from the quick profile, with f = 3, three `mixed` liars and two gateways, on eight cores of a machine whose other cores were overloaded. One build varied by a third between runs, so **trust the counts and the trials in virtual time.**

## One column for an attempt's keys

Each key had a future for its prepare and another for its lock, a box for what it found, and an exchange through which its task answered the client. Tidying had a boxed closure for each key.

An attempt's keys are now one vector, which the client steps through by calling `attempt/keys.rs`. A key is decoded as it is offered, and its intent is encoded when the client asks for it. A countdown wakes the task once in each round.
Only a key that must be read, or that holds an intent, gets a future. No offer is stored: a key remembers which one it took, and the client shows it the current one again when it locks.

The order of an attempt's rounds is still an `async fn`. It is polled about five times, and its rare branches wait for clocks, consent and stalled groups. Written as states, they would only have been longer.

A function is now shown shared bytes, where each value was copied three times. A pager makes all its tries in the transaction's own task, under one commitment.

| In the gateway | Before | After |
|---|---|---|
| Allocations of a payment, at f = 1 | 840 in 0.4.1 | 359 |
| Allocations of a transfer | Not counted | 246 |
| The executor's share of a transfer, with the functions that it hosts | 29.5% | 28.1% |
| µs of a transfer, both builds at once | 323 | 317 |
| µs of a payment, both builds at once | 642 | 475 |
| The same in turn: a transfer, and a payment | 359 and 565 | 291 and 439 |

`a_payment_and_a_transfer_cost_few_allocations` pins the counts. The replicas' times fell by about as much as the gateway's in the last two rows, though they ran the same code. So **most of those gains are noise, and a transfer gained a few percent at most.**

**The wrong guess** was that the futures cost the time. It goes to the first touch of each cache line after a round, and the same data is touched either way. An attempt has about 20 kB: 660 B for each key, 420 B for each lock, two tasks, and the gateway's own copies of the commands. The client adds 1.2 kB for each write.
The column did make the next change a short one.

## Members that meet a rival

[Payments collapsed](bugs/payments-collapse-on-shared-payers.md) where several homes shared their payers and a round took 40 ms. With N payers of M in other attempts, one of k members meets a rival with a chance of 1 − (1 − N/M)^k. All k waited, which raised N.

Once a merged attempt's entry is saved, and it waits only for keys at which it has met a rival, the members that claim those keys leave. They go first into the next attempt on their hot key. They stay if they have more keys than the rest, so a rival on the hot key itself is waited for as before.

This trial has four homes with a merchant each, 2,000 payments a second, and rounds of 40 ms. Cells are the p50, p90 and p99 in rounds, and a dash is a timeout. With no shared payer they are 4, 5 and 5.

| How often a member may leave | 20,000 payers | 5,000 | 2,000 |
|---|---|---|---|
| Never | 6, 9, 18 | 15, –, – | –, –, – |
| Twice | 5, 6, 7 | 5, 9, 18 | 7, 17, 25 |
| **Four times** | 5, 6, 7 | 5, 6, 16 | 5, 13, 21 |
| Eight times | 5, 6, 7 | 5, 6, 16 | 5, 13, 20 |

There must be a limit, or a member would starve whose other key is hot at another home. All rows remember rivals by key. Before, one rival anywhere had the client tidy every hot key before its next attempt. That was not measured by itself.

A timer alone could tell that a key is late, with no word of a rival. But a slow group would then drive out most members of every attempt.

On real processes, with f = 1, four groups, six gateways, 4,000 payers and a round trip of 40 ms, 768 of 800 payments a second were served, against 379. The median was still 570 ms, since several homes took turns on each merchant.

## Light payments

[Holding attempts for the timetable](first-speed-work-of-0.5.0.md#light-payments-lost-a-gain) is back. A trace then showed 3.3 packets to each member in a gap, where the signed batch needs one.

| Packet | Now |
|---|---|
| An epoch's prepares, 1 ms before its signed batch | Lookups go with the signed batch if none has left in the gap before it. So steady gets still [keep apart](pacing.md#the-timetable) from writes |
| The turns of a run that had withdrawn for a spill | They are given up at the next boarding, with the prepares of the next run |
| The sweep of lists, in 32 rounds of 16 gets | It has 64 at once. Every spill began it again after half a second, and now one in 128 does |

Between sweeps a gap now has one packet. Together these took 560 payments a second from 233 to 254 a CPU-second, in one run each, with a p99 of 64 and 70 ms. 0.4.1 made 149 there, with a p99 of 130.

What is left is mostly the members'. With one gateway sending, an honest member's loop still woke six times in a gap, and so did its disk thread. That cost it 1.5 ms, of which the gap's 58 writes explain a fifth.

The first spill of a list also took a round to read the number of slots. That read now goes beside the probes.

## With all of this

These have the other changes of their day too, up to `425d66fd`. Each is one run.

| Load | A CPU-second | Gateways' µs | kB | p50 and p99, ms |
|---|---|---|---|---|
| Payments | 738 | 517 | 65 | 142, 315 |
| [The ledger](../docs/wallet.md#a-cheaper-payment-with-holds-and-refunds), which is another recipe | 1,087 | 365 | 48 | 95, 197 |
| 560 payments a second | 235 | 1,309 | 76 | 39, 61 |
| The same on 0.4.1's release build | 141 | 1,635 | 288 | 25, 75 |

So the targets for the gateway, for bytes and for light payments are all missed. A lone payment's median was 178 ms at a round trip of 50, on busy cores.

Valkey's tests of strings, lists, `MULTI`, expiry and scripts passed as before.

## Turned down

| Idea | Why |
|---|---|
| Put off the tidying of warm keys, so that the next intent replaces it | For a second, it would save an estimated 9% of a payment's writes. But an entry stays until its keys are tidied, and each write of a record repeats its entries, which would cost more bytes than that saves. Sweeps call an entry stale after 750 ms. For 250 ms, the gain is about 3% at light load and less at saturation |
| A tidying that keeps the intent's ciphertext | The old value would stay stored, so a replaced secret would survive, and the key would take twice the room |
| Spill in a transaction of its own after the reply | It would take a gap off the p99, at about the same CPU. The head must keep its stamp, or a `WATCH` fails for nothing. But whatever takes equal stamps for equal values might then pair the new head with a cut that lacks its page. Backups were not checked for that |
| Open entries ahead of their attempts, so that light payments need two signed rounds and a longer gap | A sweep must find every intent by its entry, which can't list keys that are not known yet |
| Begin an epoch in every second gap, so that most groups sign half as often | It saves an estimated 29% of four groups' batches, for a gap more at the p99. Any plain writes fill those gaps again |
| [Pages of 768 B](../experiments/smaller-pages.patch), to reach 60 kB | A payment sent 60.7 kB against 65.7. But it made 563 a CPU-second against 642, in one run each, where the generator's own cost says that the machine was 12% slower. So it gains no CPU, and one payment in five spills, where one in seven does |
| One attempt for a whole epoch | It would save about 4% of a transfer. A key that is merely slow would still hold up all the others |
| Remove `Operation::Wake` | Only a library update whose function is `async` sends it. A waker in its place needs more lines, and no payment takes that path |

## What stands between this and the floor

- **Ten replicated writes** are 60% of a transfer in the replicas, and the client's own rounds and sockets are 40% of the gateway. The whole layer of transactions is under a tenth of the total.
- **A spill** repeats its payment's first round and script, and adds two keys. That is an estimated 8% of all payments' cost.
- **Lua** is 11% of a payment's gateway. The commands are a fifth of that, and most of the rest is `mlua` passing values.
- **A commit can wait for most of a round** behind the commit of another attempt of its epoch, since a record takes one write at a time. That shows at a distance, where groups answer at different times.
- **Tidying decrypts and decodes** the intent that its own client has just sealed, which is 2.5% of a transfer's gateway.
- **The code did not shrink.** The column is about 200 lines longer than what it replaced.
