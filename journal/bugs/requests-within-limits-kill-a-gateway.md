# Requests within the limits took gigabytes, and killed a gateway

**Found by** an independent tester, a model. Each of its first three cases aborted a gateway that was capped at 4 GiB.

## Cause and fix

The budget counted requests and replies, and not the work between them.

| Case | What nothing counted | Now |
|---|---|---|
| 200 `WATCH`es of 8,000 keys | About 4 KB in the client for each key | Every call is charged for its keys before it reads one, and waits in line for that. A script is charged again for the keys that it finds |
| One `EXEC` of 8,000 `SETBIT`s | Values that were built before their size was checked | Growth is counted after each command, up to 32 MiB |
| Scripts that were queued in `MULTI` | Their source and bytecode | Each counts once in its transaction's 4 MiB |
| 500 `EXEC`s that each read 30 MiB | The sum. Only each had a limit | A client's limited transactions share 256 MiB |
| 1,000 `EXISTS` of 8,000 keys | Half of each step, and the room that queues keep | Both are counted, and the room is given back at once while memory is scarce |
| By reading: an `MGET`'s second pass, and a script that waits for a worker | Their values | Both are charged first |

After the first four fixes, the `EXISTS` case still killed the gateway. With the fifth it peaks at 1,088 MiB.

A charge at first ended with its command. But the client's reads run on after a failure, and the test of `WATCH` passed 1 GiB in 2 of 20 runs. The charge of a `WATCH` or a transaction now ends with its work.

Crowds of 6,000 connections that each built 1 MB by `SETBIT`, plainly or in a script, or 250 KB in an `EXEC`, stayed under 400 MiB. So did 500 `EXEC`s or `MGET`s of 30 MB, and slow scripts on as much took 429 MiB. 6,000 `WATCH`es of those keys took 777 MiB.
Each ran once, on three busy cores, where the client's own limits refused most calls.

Calls don't draw on the connections' 1 GiB. Half of that makes memory scarce, so a crowd of payments would have shrunk every pipeline. They have three lines by size, since in one line a few huge `WATCH`es would hold up every payment.

## Tests

`watches_of_many_keys_take_turns`, `a_transaction_is_refused_before_it_has_built_all_that_it_would_write`, `queued_scripts_count_toward_their_transaction_once_each` and `counts_share_a_total_of_which_large_ones_leave_half`. The last two rows have no test in the project.

## Cost, and what stays

Each call takes a semaphore. At most three calls of 8,000 keys run at once.

These bounds were separate, and [added up to over 4 GiB](gateways-bounds-add-up.md). They are now shares of one budget.
