# Testing the speed work of 0.5.1

A tester, a model that wrote none of the code, had half an hour with 06387ae0 and 0eb798b4. The machine was overloaded, so it compared each failure with 0.5.0 and with the code before the speed work.

## The records

No record had a wrong answer, a lost or doubled write, an expired value or a torn snapshot. The first checker is the tester's own, and it rejected a planted torn `MGET`.

| Load | Runs | With |
|---|---|---|
| Payments with rate limits, ordered counters and keys that expire together, read by `MGET`, `EXISTS`, `MULTI`, scripts, pipelines and 22 restored points | 10 | Killed, frozen, restarted and hidden homes, three `mixed` liars at f = 3, gateways of 0.5.0, several client threads, and round trips of 20 and 30 ms |
| Every kind of command | 2 | Wrong clocks and a change of the groups in one |
| Hot keys under faults of the gateways' links | 2 | Mixed timeouts, rotations and moves in one |
| Deep pipelines | 1 | Two client threads |

It did not try held keys in a full namespace, separate keys under two groups' skewed clocks, or rates at which a home leaves followers. No tester has tried the fixes below.

## The finds

Three of the five came from the speed work.

| Find | New | Its file |
|---|---|---|
| A renewal that was in time lost its keys | Yes | [timely-renewal-loses-its-keys](bugs/timely-renewal-loses-its-keys.md) |
| `MGET`, `EXISTS` and `EVAL` failed while their keys expired | No | [mget-fails-while-its-keys-expire](bugs/mget-fails-while-its-keys-expire.md) |
| An `MGET` of busy keys timed out | Yes | [mget-of-busy-keys-locks-too-late](bugs/mget-of-busy-keys-locks-too-late.md) |
| A go-redis pipeline on 9 MB failed on an idle cluster | Yes | [split-wave-outlasts-one-timeout](bugs/split-wave-outlasts-one-timeout.md) |
| A `DEL` followed a copy that passed a limit | No | [delete-follows-a-refused-copy](bugs/delete-follows-a-refused-copy.md) |

One lead is open. At 40 ms beside `backup --follow --every 1s`, 0.5 to 6% of one merchant's payments were refused, and no control was run.

## Three tests that failed on an overloaded machine

`a_gateway_splits_no_transaction_that_was_open_in_a_restored_copy` broke a pipe. Its payers read one line for each command, although an `EXEC` has three, so they pipeline. Its freeze outlasted their timeout, and the gateway [retired their connections](failed-pipelines.md), as it must.
They now connect again. The load, the faults and the verdict are the same.

`a_stream_gives_more_lists_than_it_has_room_for` ran out of time, which showed [a bug](bugs/small-client-reads-whole-lists-page-by-page.md).

`a_wrong_clock_expires_nothing_early_and_serves_nothing_late` got a right answer where it expects an error, in CI and in 1 of 192 runs. Its skewed replicas changed the clock in `Found`, but not in `Tell`. One such reply gives the client a second right clock, which is enough. They now change both.
That failure did not come back in 1,080 runs, with 24 at a time on eight crowded cores. Three of them failed an earlier step, where two wrong clocks need the fourth member's answer within a second. One that was looked at had taken 4 s to get there, which fits a stalled member. That was not traced further.
