# Transactions in three rounds

## The problem

In 0.3.0 a five-key transfer takes seven rounds, since a put could erase a lock and every lock had to be validated. Once [every write is a ballot](ballots.md), a put sees a lock and waits, so three rounds are enough:
prepare and open, lock, commit. [experiments/commits](../experiments/commits) models that design.

`transactions/` in quorate-protocol has its formats and rules as pure functions, in the form that tidies every key. `composite/transaction/` drives them. This entry records where they differ from the model, and why.

## An intent holds two values

An intent holds the old and the new version, so that the status record stays small and a reader needs only the decision. But a value may have 1 MiB, and a ciphertext only 1.25 kB more.

| Option | Verdict |
|---|---|
| Refuse what does not fit today's ciphertext | No transaction could change a 1 MiB value, which 0.3.0 allows |
| Commit with no new value, and let the owner's tidying write it, as 0.3.0's large renewals do | A second way to commit, with its own unknown outcome |
| Put the new value in a hidden key | Another write, another read, and more garbage to sweep |
| Allow a plaintext of 2 MiB and 5 kB | Chosen. A new deadline on the same bytes holds them once |

So `MAX_CIPHERTEXT` rose to `MAX_PLAINTEXT` and 40 bytes. That was 5 kB past the 21 bits in which the log store kept a length. Only a renewal that replaces a value of nearly 1 MiB by another such value needs those bytes,
since other transactions write at most 256 KiB. Intents above 1 MiB are padded to steps of 128 KiB.

Every intent repeats the premises, so 4,096 locked and 4,096 unlocked keys would have taken 1.3 GB. An attempt that only reads more than 32 keys now locks them.

## Stamps

- **A stamp that equals the origin is left out.** The first layout always stored its 29 bytes, which took a 100-byte value with a 13-byte name from 128 bytes to 192. A caller's write now has 16 bytes of fields, against 10 in envelope 2, and that example takes 160. A tidied key still has its stamp written out.
- **An old value's stamp is its origin,** where the design had zero. Zero is the public version of an absent key, so a swap that requires absence would have matched every old value. And an old put that surfaces late would not have changed the stamp.
- **A missing key's stamp is a whole horizon,** clock included. The model never wrote a tombstone over a missing abort receipt, but a writer's slow get does, and `resolve` must still know whether the receipt could have been dropped.
- **That horizon is capped at the writer's ballot.** With only 2f+1 answers a liar can inflate it, and a rollback would keep the lie in a tombstone, where it would fail every watch.

## Smaller choices

- A status record is corrupted as a whole if any entry's limit is in another era than its id, or its id is above the record's origin. The design checked only the first, which a thief passes by putting both in a later era.
- `resolve` answers "unknown" for an id above its status record. The model's rule called any invented id committed.
- An update whose comparison fails answers with no write only from a settled, plain, unexpired parent. Under an intent whose entry is gone, the new version is true only if a write at that ballot is saved.
- A get judges an open intent's deadlines by the later time. The model has one clock.

## The driver

It keeps 0.3.0's scheduler, its merging of a hot key's transactions, and its ways round a stalled group. These parts are new.

| Question | Choice | Why |
|---|---|---|
| A prepare holds a turn, and a client has a window of operations | An attempt leaves its turns if the window is three quarters full, or if it reads in waves. It then prepares again, and compares. That [starved it](bugs/plain-writes-starve-a-large-transaction.md) until it took turns back before its functions | Holding 200 turns in a window of four would deadlock. The comparison is the one that a preempted intent needs anyway |
| How long others wait | The entry names its owner's patience | The design had each waiter judge by its own attempts. A near client would then abort a far one on every try |
| Sharing status writes | One task for each record makes all waiting edits in one write. Attempts that begin together choose one record, and removals ride along | The client's own merging would decode and encode the record once for each edit |
| A status write that is preempted | It is housekeeping, and its next try removes the entries that the last may have added | As an effect it could end as unknown, and fail every attempt in it |
| Watches | Each is tested at its member's place in the attempt. A failure that rests on a kept promise, an intent or an earlier member is told only once the attempt stands | The rules first failed the whole attempt, and on any parent |
| A write of the same value | The function flags it | A lock no longer changes a version, so such an `MSET` would have failed no watch |
| An attempt that writes nothing | It gets its keys again while it holds their turns | A declined payment takes two rounds and saves no intent |
| The next attempt on a hot key | It starts beside the tidying, on its kept promise. Within a second of meeting a rival it waits for the tidying | Always starting at once made two clients' 900 transactions run 3,079 times, where the test allows 1,200. Always waiting costs a fourth round |
| Members that leave | An intent counts its attempt's locks | The entry may list more keys, and a backup takes a missing lock for proof that validation is still to come |
| 0.3.0's open entries | Whoever meets one checks its keys, and settles the record only if one has changed or has a deadline. Sweeps finish the rest | The design had every writer settle 256 records before its first write, even in a one-off `quorate put` |

**Keys that keep expiring.** The rules abort an attempt if a value that it took for live has expired before all intents are saved. With a deadline every 4 ms among 600 keys, some key is always that close.
So an attempt may take a value for expired early, lock it, and wait before the commit until it has expired. It then takes effect at that deadline, with every lock held. After such an abort it looks three rounds further ahead.
Only a deadline that a transaction may have given to several keys needs the 100 ms by which right clocks can differ, so a version has a flag for that.

**A wrong guess.** The first tests counted one round too many, and overload tests ran for minutes. The executor's set of tasks stops after two that wake themselves, as each wait for several calls does once.
So one turn of a client's loop began only about two transactions. It now runs all that are ready.

**What became worse.** A function that runs again holds turns where it held locks. That [starved slow ones](bugs/puts-starve-a-slow-function.md) until they asked for longer turns.

Overload has [its own entry](bugs/transactions-time-out-together.md).

## Cost

These are `bench/transfers` on 8 cores, with ten members and three liars, in three alternating runs of 5 or 6 s. "Before" is the last build of the old core, so the figures include the change of core.

| Load | Before | After |
|---|---|---|
| One transfer alone, median ms | 10, 8.6, 8.6 | 8.4, 8.1, 7.6 |
| 512 in flight, a second | 1,965, 2,424, 2,172 | 3,297, 3,987, 4,082 |
| The same, kB sent for each | 96, 105, 154 | 50, 48, 46 |
| The same through two gateways | 2,146, 2,047, 2,798 | 3,435, 4,048, 5,391 |
| 512 in flight to one merchant | 2,380, 2,975, 3,138 | 2,667, 2,977, 4,059 |

These are single runs of 5 s on three cores of a busy machine, with four members, one liar and a round trip of 20 ms.

| Load | Before | After |
|---|---|---|
| One transfer alone, through a gateway and by `transact` | 137 and 164 ms | 71 and 93 ms |
| One merchant from one client, and from eight | 765 and 231 a second | 1,224 and 503 |
| Zipf accounts through four gateways | 231 a second, and 33% failed | 779, and 0.2% failed |

## The cost of a transfer

The target was eight times the transfers a CPU-second of 0.3.0, and it is missed. Alternating runs through one gateway on four busy cores, with three `stale` liars, gave 644, 577 and 603 for 0.3.0, and 1,208, 939 and 1,143 now.
Replicas take two thirds of that CPU, for ten writes on each of ten members. Neither profile has a peak: the largest items are copying in the gateway, with 11%, and hashing in a replica, with 8%.

- **Kept promises.** A client kept only 512, so past 100 transfers most tidying prepared its key again. Keeping 32 MiB of them raised transfers a CPU-second from 647 to 761, in one run of each on 8 idle cores.
- **The time.** A payment whose idempotency key expires read the clocks first. It now does so beside its first round, and takes 3.1 to 3.2 round trips where it took 4.2 to 4.3.
- **Pipelines.** One connection's transactions on a key are now merged, as its scripts were. At 100 ms, 1,000 payments to one merchant take 4.2 s, where three rounds each would be 300 s. They share an unknown outcome.

At 100 ms with three liars, a payment by `MULTI` or a script takes 3.1 to 3.2 round trips, and a renewal 4.1 to 4.2. The first of each series, and one renewal of the other eight, took one or two more.

## Why every key is tidied

[untidied-intents.patch](../experiments/untidied-intents.patch) leaves a committed intent in place unless its key is deleted or expires. Both forms ran alternately on 8 idle cores, through two gateways with three `mixed` liars.
The last two rows are the tests `what_transactions_have_written_…`, on the model's registers. There 64 clients each commit a key in two groups, and a new client reads the first group's keys a second later.

| | Tidying every key | The patch |
|---|---|---|
| Transfers a CPU-second | 735, 872, 847 | 1,268, 988, 1,181 |
| Transfers a second | 5,129, 5,844, 5,386 | 7,925, 6,613, 7,234 |
| Keys that can be read while the other group stalls | 64 | 33 |
| Keys that remain once the other group's status records are set back, as by a restore | 64 | 33 |

The patch gains about 1.4 times. But an intent whose entry a restore has erased must count as aborted, so restoring one group would undo saved writes in all the others. That decided it.

## What was checked

`tests/commits` has a table for each rule, and the mutants of `mutants/commits.toml` fail there. A bank also races the real modules on honest registers, with lost replies, late writes, crashes and sweeps that never wait.
It passed 100,000 seeds with 437,000 commits, 56,000 aborted commits and 256,000 snapshots, and by itself catches 20 of the mutants. It has no deadlines, drops, undecided writes or liars.

The driver runs in `tests/transactions`, which also counts its rounds, and in `quorate-lab sim --model`. Both use registers with turns, kept promises, undecided writes and drops. The model passed 600,000 new seeds, and catches each of its 13 mutants within 2,000.
Those registers merge no writes and recall no promise, so only runs of the whole cluster meet those.

In a test build on a busy machine, with the stamp written out, encoding 100 bytes took 157 ns against envelope 2's 129, and 1 MiB took 44 µs against 46. Decoding took 250 ns at either size against 17, since it makes shared slices and not borrowed ones.

## Left to build

- One read pass for a gateway's `MGET` of idle keys. Its first gets don't note the watermarks from before them.

## Failures in a merged transaction, as built

| Cause | Those that use it | The others |
|---|---|---|
| A key lacks its required version, can't be read, or would grow a [full namespace](../docs/quotas.md) | They fail | They go on |
| A key has expired | They take it for absent, and the commit deletes it | They go on |
| A write changes a key that is only read | They try again. For the next second, the client's transactions lock that key even to read it | They try again |
| A group stalls, or saves no writes | They wait for the group with no key locked, until their timeout | They try again after one patience, or a third of their timeout if that is shorter |

A crashed client may leave keys locked. A writer that meets such a lock aborts the transaction after its *patience*: 250 ms, or ten of the
owner's rounds if that is longer, up to 5 s. It doubles with each abort, three times at most, and never passes 10 s. It counts from the writer's first wait,
so calls with a shorter timeout add up. A client whose rounds take over 3 s looks like one that has crashed, so a writer that wants its keys can abort its every try.
