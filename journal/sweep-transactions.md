# The sweep after transactions

A sweep of a million seeds, and 100,000 with `--rotate`, found 45 in which the bank's last audit failed. The audit is one transaction on
every account, in the calm, with 45 s to commit. No seed gave a wrong answer. The check now names the error, which sorts them at once.

| Error | Seeds | Cause | State |
|---|---|---|---|
| Locked, or the deadline | 31, such as 30286246, 30486267, 30933609 and 40072330 with `--rotate` | An outage raised a transaction's patience | Fixed |
| Overloaded | 13, such as 30333857 and 30358395 | A signed write gave up after a second | Fixed |
| Overloaded | 30523929 | A wait of another kind counted as overload | Fixed |

All three causes are in the product. The simulator's checks, limits and workload are unchanged.

## One slow round held keys for a minute

A transaction's patience is ten of its client's rounds, and the client timed those with no bound. A round that spanned an outage of three
seconds gave a patience of 30 s, and some reached the field's limit of 65 s. If the transaction then left an intent, no writer could abort it
until that time had passed. In 30933609 the audit waited 32 s for one holder, and then met a second. With the default timeout of 5 s, no
caller would ever have waited long enough.

A round now counts for 500 ms at most, so a patience starts at 5 s or less, and aborts raise it to 10 s at most. Patience decides only when a
writer may try to abort, so no answer depends on it. The cost is that a client whose rounds take over about 3 s can be aborted on every try by a
rival. The model's `a_client_that_crashes_after_an_outage_holds_no_writer_up_for_long` checks the bound.

## A signed write gave up on overloaded replicas

A round failed once more than f members had refused it as overloaded for a second. In 30333857 the replicas stage 2 KiB at most, and the audit
sends five accepts at once. The replicas take about one at each try, and the tries are a second apart, so the last accept failed while the
others were being saved. That sheds little load and leaves an unknown outcome, with a proposal that someone must finish.

A write that is already signed now waits for overloaded replicas until its deadline, as it did for those that are down. A get, probe or first
prepare still fails after a second, as not applied. Starting the transaction again was turned down on paper, since it would send the same burst.
The test is `a_signed_write_outwaits_an_overload`.

## One refusal counted as a second of overload

In 30523929 a prepare was refused for 1.7 s because there was no room for proposals, which never ends a round. It was then refused once as
overloaded. The round kept one time for each member, whatever the obstacle, so it took that for a lasting overload. It now counts only the time
since the obstacle became one that ends a round. The test is `a_wait_for_room_for_open_writes_does_not_count_as_overload`.

## What is left

- The sweep also had eight seeds in which a single-key operation failed as overloaded. Seven now pass, but were not traced, and any change moves a seed's draws.
- 30742701 still fails. Its replicas show one byte of values to a session in each turn. A get sends a write-back and a read of one
  record, and both seem to wait for the disk and come out in the same turn. The second is refused each time, and after a second the get fails as not applied.
- A transaction waits for each abandoned holder in turn, and counts from when it begins that wait. So several holders add up.
- A writer with the default timeout can still miss its deadline behind a patience of 5 s or more. A sweep frees the key after four times the patience.
