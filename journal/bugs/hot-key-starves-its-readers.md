# A key that others kept writing starved the transactions that read it

**Found by** independent testers of clients and of contention, both models. Neither case needs a fault, and neither gave a wrong answer.

| How it showed | Cause | Fix |
|---|---|---|
| 120 connections each raised one of four keys and read another. Over 1% timed out | A member locks what it reads after two failures. But each retry took in newcomers that did not, and one stale read fails a whole attempt | Once an update has failed a validation, the client locks that key for every reader, for a second |
| A price was put 100 times a second. Most transactions that read it timed out, even read-only ones | Every check compared two reads of the price, and no lock keeps a put away | One key needs no second read. The call takes effect at the moment when it reads that key, if all of its other keys are the same before and after |

A snapshot already made three passes before it locked. It now takes the second if only one key changed in all three, which needs no lock, and so serves readers too.

A transaction that a put has failed reads that key after its locks and entry are saved, and then validates the others. Its entry lists no version for the key, so a get of a locked key waits for the decision,
also in 0.2.0. A backup must know whether such a transaction precedes its instant. So the commit adds the version that was read, and the backup compares that with its own copy of the key.

A key counts as contended only if its *content* changed. Another reader's lock changes the version too, and two gateways would then keep each other locking a key that nobody writes.

The first version judged deadlines after the last read. An independent tester of the fix, a model, made a transaction take a lease as expired, and read a price that was replaced while the lease was still alive.
A key must now have expired before that read, or be alive after it. `a_transaction_finds_a_key_expired_only_if_it_was_so_at_its_last_read` shows it, and the mutant is `last-read-outlives-a-key`.

## Rejected

- **Locking every key that a merged attempt reads.** A setting that all transactions read would become a hot key.
- **Dropping only the members whose read is stale.** Later members have already seen their writes.
- **Listing the version from before the locks.** Gets would wait less, but a backup could include a transaction without the put that it read.

## What stayed a limit until puts became updates

A transaction still timed out if it writes a key that is put all the time, or reads two such keys. A put is saved without looking at the key, and replicas keep no old versions.
So nothing can keep it from landing between a transaction's read and write, and no instant can be shown at which two such keys had given values. Making puts wait would make them updates, which the gateway's `SET` already is.
[That was then done](../no-blind-puts.md), and `puts_do_not_starve_a_transaction_that_writes_their_key` shows it.

## Tests

See crates/quorate-engine/tests/transactions/hot_reads.rs. Without the first fix its 900 transactions run 1,422 times, and with it 1,037. The mutants are `two-keys-may-change`,
`last-read-lists-a-version` and `copy-ignores-the-last-read`. On real processes, the second load committed 2 of 9 before, and all of about 265 in each of four runs after.
The first had 36 timeouts in 5,378 in one run before, which is under its tester's 1%. Four runs after had 0, 1, 20 and 2, in 7,000 to 11,000, on a busy machine. Those few were not traced.

## Cost

A read that is locked costs two updates in place of two gets, for a second after each such failure. A transaction that reads a key last takes one more round. Other transactions do the same work as before.
