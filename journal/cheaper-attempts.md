# Cheaper attempts

## The problem

A five-key transfer cost its gateway over 300 µs, and a payment 700. A home's one client thread therefore limited each busy merchant. [The commit protocol](commits.md) stays, so a transaction still writes each key twice.

The client thread's profile was flat, and mostly cache misses. The layer of transactions was about two fifths of it. Each key passed a mutex, two channels, a fake operation and three trees, in futures of kilobytes.

Every figure here is from the quick profile, with ten members and three `mixed` liars, on a machine whose load was 60 to 200. Two runs of one build differed by a quarter even side by side, so **trust only the counts**.
They come from a temporary counter, with [switches](../experiments/transaction-switches.patch) that each leave out one change. That patch applies to `9db7151b`.

## What each change gains by itself

These are payments to Zipf merchants from 256 callers, in one run of 6 s each. Bytes are of plaintext, for one member.

| Left out | Intents, and their bytes | Tidyings, and their bytes | Bytes of status records | kB on the wire |
|---|---|---|---|---|
| Nothing | 4.54, 2,729 | 4.19, 1,743 | 275 | 66 |
| Deltas | 4.43, **3,615** | 4.33, 1,867 | 305 | **79** |
| Overlapping attempts | 4.46, 2,670 | **4.49, 1,927** | 265 | 65 |
| Counting a record's listed keys | 4.53, 2,749 | 4.21, 1,769 | **349** | 66 |
| Planned spills | 4.52, 2,603 | 4.12, 1,653 | 301 | 64 |

**The executor's slab.** A task's operations live in one slab, and the executor hosts their functions, so a turn needs no lock, channel or box. An attempt's keys are a sorted vector, and a gateway's transactions build no certificates.
The share of `futures` in a gateway's samples fell from 5.9% to 2.6%, and that of the allocator from 9.1% to 6.8%. Side by side, with deltas and a first form of pacing too, a transfer cost the gateway 590 µs against 696, and a payment 973 against 1,190.

**Deltas.** An intent holds the old value, and the new one as runs that are copied from it. A common prefix and suffix would not do, since a list's head changes at both ends. So the search also looks for the middle of the old value in the new one, three levels deep.
Its first anchor had 32 bytes, which matched in every line of a list. It now has 128, as does the shortest run. A lock's size shows servers about how much of a long value changes. With heads of up to 8 KiB, deltas took a payment from 225 kB to 168.

**A tidied key's stamp** is the ballot just below its origin, and is left out. That is 30 bytes for as long as the key lives.

**Overlapping attempts.** An attempt frees its keys as it sends its commit. The next one's first round goes beside that, waits for the decision within the client, and replaces the committed intent with its own.
So a hot key takes an attempt in every second round, where it took one in three, and is tidied only after the last. An attempt may have 4,096 keys, where it had 1,024. At a round trip of 50 ms, a burst of 8,000 payments to one merchant used to be refused in part, and no longer is.
Beside another client's writes an attempt still waits for the last one's tidying. One meeting used to cause that for a second or more, in 64% of a home's attempts. Each now adds three rounds to that time, which leaves 5% to 10%.

**Status records.** Each write of a record repeats its entries, so an attempt avoids one that still lists many keys. A client that meets another at a record halves the number that it uses, and moves. That was [measured on 64 gateways](../experiments/tuning-after-0.4.0.patch) and had never landed.

**Planned spills.** A run that finds a [list's head](small-heads.md) due is put off, and on a hot key its rerun waits for a whole attempt. A busy list's run now commits, and leaves its plan to the next call.
Fifty pushes that each fill a page run under 75 times, where each ran twice. The counts above show no gain in writes, since most spills are customers'. The gain in the slowest payments was not measured apart.

## Epochs lost

The plan was to merge unrelated transactions into a few large attempts. Merged transfers cost the gateway 38 µs a write against 46, which is 4% of a transfer. But one rival on any key would then delay them all, and one preempted intent would abort them all. So only transactions that share a key, or have waited, are merged.

The second form kept attempts apart, and held them until 2 ms before the client's next signed batch. It landed, and was taken out again once the client decided a status write only as it signed it.

| 560 payments a second | Status writes a payment | Payments a CPU-second | Median ms |
|---|---|---|---|
| Held | 0.21 | 240; 221 | 63; 47 |
| Not held | 0.38 | 243; 220 | 54; 49 |

That is under 2% of the writes. [Pacing](pacing.md) already makes the batches few, and a timer that is late costs a whole gap. That was wrong: on a quiet machine the hold [gains 1.7 times](first-speed-work-of-0.5.0.md#light-payments-lost-a-gain), and it is back.

## Overload

Through the library on twelve cores, 2,048 transfers in flight made 6,487 a second, and 16,000 made 6,277. The rest were refused as overloaded, and none timed out.
Larger attempts first let 3,417 of 32,000 payers to one key be admitted too late. While a crowd waits for keys, a transaction is now admitted only with time for two attempts.

Through gateways on four cores, 16,000 connections served far less than 2,048. Their connection threads took 73% of the gateways' CPU, mostly for calls that were then refused. That was before those threads were rebuilt, and was not measured again.

## What stands between this and the floor

One run each on eight cores, against the build before all of this release's speed work:

| Load | A CPU-second, before | After | A second, before | After | Gateways' µs, before | After |
|---|---|---|---|---|---|---|
| Transfers | 547 | 670 | 2,755 | 3,658 | 570 | 405 |
| To one merchant | 579 | 929 | 1,836 | 3,409 | 484 | 362 |

A later series gave 565 and 589 for transfers, 624 and 797 for the merchant, and 293 and 527 for payments. Side by side, transfers gave 418 and 633, and payments at 560 a second 174 and 296.
A lone payment's median was 34 ms before and 27 after side by side, and 17 and 21 in turn.

The targets of 2,500 transfers a CPU-second and 10,000 a second to one merchant were not reached here.

- **Ten writes on ten members** are 70% of a transfer. The executor is 41% of the client thread with the functions that it runs, and about a tenth of the whole. No function of it is above 1%.
- **A payment sends 66 kB,** against a target of 60. Its intents and tidyings are 45 kB of plaintext. Naming an attempt by its distance from the origin would save an estimated 1.3 kB.
- **Putting tidying off** for a second would let most merchants' next intents replace it, for an estimated tenth of a payment's writes. Other gateways' gets would then take a second round, and sweeps would take the entries for stale.
- **The code grew** by about 850 lines. `Operation::Wake` stays for updates whose functions run in their callers' tasks. The executor's window still stands behind the admission of transactions, since only it counts bytes. The pager still has a task and a retry loop of its own.
