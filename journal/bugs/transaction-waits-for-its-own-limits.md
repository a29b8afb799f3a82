# A transaction waited for limits that it had filled itself

**Found by** three independent testers, all models, in 0.5.0. It needs no fault, and no answer was wrong.

**How it showed.** Ordered bulk loads failed `SET`s while their gateway stood idle for up to a second. One `MGET` of 8,000 busy balances failed, and so did 8 to 11% of the payments among other accounts.
A library's transaction of 8,192 keys failed on an idle cluster 40 ms away. After some updates of a 900 kB hash, a gateway refused an `RPUSH` of 200 kB and an `MSET` of 5,000 keys.

**Cause.** An attempt's prepares keep their turns, and so their share of the client's limits on operations and bytes, until its last key is prepared. The last prepares waited for those limits.
Merged attempts and regained turns had been exempted one after the other, and a lone attempt had not. A wide transaction also took one place for each key, which was all that there were.

**Fix.** Every write of a column is admitted once it has a place in the executor's window. That window and the places still bound the load. The flag `is_admitted` of a call and `Keeping::Together` are gone.
One transaction takes at most half of the places.

| Not done | Why |
|---|---|
| Give a turn up once another key is held back | The key would have to be prepared again, and any write in between fails the attempt |
| Halve the places of a wave too | Waves may always have 4,096 places. Charged half of the 512 that overload leaves, sixteen would begin in place of two |
| Sort the scheduler's queue by deadline | No case needed it, and an earlier trial saw no gain. It would also undo the rule that a member whose key keeps failing goes behind the others |

**Cost.** The flow controller no longer holds back a lone transaction's prepares, so on a slow link only the window of 16 MiB and the places do. Its intents were never held back.

**Tests.** `a_lone_attempt_takes_its_usual_rounds_although_its_clients_limits_are_full` and `a_wide_transaction_that_is_held_up_keeps_no_other_from_beginning`. The mutant is `attempt-waits-for-the-window`.
The engine's tests and the member's tests of slow links and slow clients passed unchanged. So did the model's seeds 911000000 to 911020000.
The seeds 910000600 and 910000907 fail for liveness, as they do on 0.5.0.

The tester's `MGET` of 8,000 balances passed in three of four runs, on the dev profile and four cores of a busy machine. It took 0.7 to 1.5 s there, and the run that failed lost one `MGET` and no payment.
It failed all three runs beside other loads on the same cores, where payments took 0.6 s even before the first `MGET`.
On the quick profile and eight cores, of which the host took 43%, three more runs failed 6, 3 and 2 of their nine `MGET`s, and no payment.
