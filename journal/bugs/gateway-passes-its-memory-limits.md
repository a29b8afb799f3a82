# A gateway took gigabytes more than its limits

Independent testers of the gateway, of overload and of transactions, all models, found the routes in 0.2.0.

| How it showed | Cause | Fix |
|---|---|---|
| `APPEND` and `GET` of a 200 kB key, 6,000 times in one `EXEC`, took over 1 GiB | The whole reply was built before its size was checked, and each `APPEND` copied the value that the last `GET` held | The run ends at the first reply that does not fit. It also no longer copies every value first |
| An idle connection inside `MULTI` held 700 MiB, counted as 4 | A queued word was a slice of its input buffer, and kept all of that alive | Queued words are copied. In a pipeline, a command is charged for the blank lines and refused input before it |
| 16,000 idle connections took 103 KiB each | Each future that wrapped the connection's held it twice | It is boxed, and a connection takes 23 KiB |
| 5,000 connections sent `SET key v NX` on a value of 1 MB, and took 4 GiB | They shared one instance, in which each got a copy of the value. The gets that share a read did too | A read or an instance hands out 32 MiB, and the other operations go in the next |

Sharing one copy would be faster than that last fix. It was not tried, since the library's results own their bytes, and each update's function gets its own to change. A limit in the gateway on the operations of one
key was rejected: it can't know a value's size before the read, so it would slow every hot key.

Copying every word in the parser was rejected. It would cost an allocation for each word of each command, and a pipeline frees its buffers in order anyway.

The gateway's tests `memory` show the first two, and failed before. crates/quorate/tests/commands/gateway/idle.rs shows the third on a real process: 20 KiB a connection, and 79 without the box.
The protocol's tests `crowds` show the fourth, and failed before.

Queueing a command now copies it once more. A crowd on a value of 1 MiB is served 32 to a round, and those that the timeout overtakes get `NOTAPPLIED`.

## `EXISTS`

An `EXISTS` that had to read its keys again, because a transaction had written one, went through `multi_get`, and held every value. A tester of the fix, a model, showed it with 150 values of 1 MB.

It now keeps only whether each key is present. It reads 16 MiB at a time, judging by the value that each of its first gets found. The tester's script now grows the gateway by 28 to 31 MiB, where it took 313. It still reads the 150 MB three times, and ran out of time in one of three runs on a busy machine.
`a_test_of_presence_reads_few_keys_at_once_and_shows_no_half_of_a_transaction` fails without that window. Such an `EXISTS` has one timeout for its second reading, where it had one for each 1,024 keys.

At first it judged every key by the largest. A tester, a model, showed that one value of 1 MB among 1,500 small ones then made it time out, 10 ms from the servers. `one_large_value_does_not_slow_a_test_of_many_keys_presence` fails with that rule.

An `MGET` reads again only values whose reply has already fitted.

## Transactions

`MULTI`, a `DEL` of 200 values of 1 MB, and `EXEC` grew a gateway by 265 MiB or more, and nothing bounded that but the 1,024 keys. A transaction's function is given all of its values, whose sizes are known only once they are read.

A gateway's transaction is now refused once its keys hold 32 MiB, which is more than any reply may have. Counting alone did not help, since all 200 locks were under way before the first value came. So one with over 16 keys goes in waves:
16 keys, and then 8 MiB at a time by the sizes so far. Merged transactions that pass the limit together are tried again one by one. The window for all such work fell from 64 to 16 MiB, which paces the cleanup.
The library's own transactions have no such limit, since their callers choose the keys.

`a_transaction_whose_keys_hold_too_much_fails_alone_and_leaves_no_lock` and `a_transaction_with_a_limit_learns_its_values_sizes_from_a_few` test it. Both fail without the limit, and the second without the waves. An `MSET` or `EXEC` of over 16 keys takes three more rounds.

## What is left

Four runs now grew the gateway by 108, 108, 108 and 235 MiB. That is bounded, but still past a connection's 64 MiB: each value is copied several times on its way to four replicas, and none of that counts against the gateway's budget.
A wave also misjudges large values that follow small ones. The script now fails above 80 MiB.

No smaller wave or earlier count can keep the limit, which was seen by reading and not measured. A lock's first round fetches the value, and nothing gives its size before that. A lock then holds up to ten copies or so, from the members' replies to the four accepts.
So 64 MiB allows about three locks of unknown size at once, and an `MSET` of 1,024 small keys would take hundreds of rounds. A fix needs replicas that give sizes before values, which is a change to the wire.

That guess held only while a lock was one step. [An attempt now counts all of its values before it locks any](../commits.md), so one that is refused sends none. The script then measured 72 MiB.
With waves of 8 keys and then 4 MiB, `a_transaction_that_deletes_large_values_keeps_to_its_connections_memory` measures 67, and has replaced the script. A transaction that commits just under 32 MiB was not measured.

The limit of 32 MiB at first counted expired values too. An independent tester of that fix, a model, had an `MSET` of 400 expired keys of 100 KB refused on every try. They no longer count, so nothing but a transaction's 1,024 keys bounds them.
`expired_values_do_not_count_against_a_transactions_limit` fails if they do.
