# Reads that met a transaction's locks flooded their client

Independent testers of transactions, backups, histories and clients, all models, each found one way.

## How it showed

- One `MGET` of 1,000 keys that an `MSET` had locked started a million gets, and took its gateway to 1.3 GiB. A backup failed in the same way.
- Plain gets of a hot key did it too, beside a merged transaction of 660 keys.
- An `MSET` that waited for another's locks held 1,000 copies of one status record.
- With `max_in_flight = 256`, a `multi_get` of 1,000 keys failed whenever a transaction had written one of them.

## The causes

A get under an open entry checks all of the entry's other keys, and every waiting call read the status record for itself. So n calls on a transaction of n keys cost n² reads or copies.
Nothing limited what the executor's tasks started, and waiting transactions counted against no budget.

## The fix

- The calls that wait for one transaction share their read of its record, their check of its keys and its abort. One run of each is under way at a time, and a call joins only the next, so every
  result that it uses was read after its own first read. The check gives the keys that have changed, and each get leaves its own key out.
- Every operation of the executor's tasks goes through one window: a quarter of `max_in_flight`, and 64 MiB by the mean size of recent values. Each group has an equal share, since a single
  queue would let a stalled group hold up the others. Validations go first, and commits take no place. The multi-get's own window is gone.
- A transaction is charged for its names and values until it ends.

## What was rejected

Marking the gets as admitted skips the limit, which turns the refusal into the gigabyte. Joining a read that is already under way is faster, and gives a stale answer: that is the mutant `read-shared-too-late`.

## What is left

The window judges by values that it has already seen, so the first wave of a transaction on large values after small ones is not held back.

A transaction also keeps the old values of all its keys, so one that deletes 200 values of 1 MB takes a gateway about 320 MiB higher. A limit of 32 MiB on those values was tried, which each lock's function checked before it wrote.
With it the growth was 269 and 340 MiB, and with a window of 16 MiB as well it was 252 to 278 MiB, since a lock and its cleanup copy a value many times. It also refused transactions that work today, so it was taken out.

## Tests and cost

See crates/quorate-engine/tests/transactions/floods.rs, and crates/quorate-client/tests/library/waiting_transactions.rs. In the first case the gateway now reaches 81 MiB.
A call that meets a lock may wait one round longer, for the read before its own. A new client's first transaction on over 256 keys takes its locks in two waves. [The rates](one-member-starves-a-merged-transaction.md#tests-and-cost) were measured together.
