# An `EXEC` of unknown outcome read as one that had not run

**Found by** two independent testers of Redis libraries, both models, on 562c375.

## How it showed

With two of four replicas paused, phpredis returned for an `UNKNOWN` exactly what it returns for a failed `WATCH`, with no exception and no last error. The usual loop paid again: 16 times for 24 such replies.
redis-rs turned `UNKNOWN` and `NOTAPPLIED` alike into one type error, with no code and no id.

## Cause

The gateway answered `EXEC` with a bare error line. Redis does that only for a transaction that did not run, so libraries need not pass it on.

## Fix

No one reply suits every library, so `Library::failed_exec` chooses by the name that the caller gave.

| Reply | Right for | Wrong for |
|---|---|---|
| A bare error | redis-py, ioredis and node-redis, which raise it | phpredis and redis-rs |
| An array of errors, which both testers proposed | phpredis and redis-rs | ioredis, whose `exec()` then resolves. Also the hand-written clients of two testers' own loads, which take any array for a commit. That would trade one wrong answer for another |
| Closing the connection | phpredis, and any hand-written client, since each must already treat that as unknown | redis-py, which reports a failed `WATCH`. It also loses the id |

So redis-rs gets the array, and other named libraries keep the bare error. phpredis gives no name, and can't be told from a hand-written client. The first fix closed the connection of a caller with no name that speaks RESP2 in upper case.
An independent tester of that fix, a model, showed that redis-py before version 5 gives no name either, and now paid twice where it used to raise.

Such a caller therefore gets a reply that no parser can take for an answer, and only when the outcome is unknown. It is the header of an array, then the error's text as a line that is no item, and then the end of the connection.
phpredis and redis-py raise a protocol error, and a lenient parser meets a lost connection. The array must have more items than the text has bytes: with two, phpredis in a pipeline skipped two bytes, returned an empty array, and paid twice again. phpredis still takes `NOTAPPLIED` for a failed `WATCH`, which is true enough: it did not run.

A third tester, a model, sent one `rawCommand` in lower case, after which the connection counted as an old go-redis, and 20 of 20 unknown payments were made twice. The spelling of the `EXEC` itself now decides.

The connection closes only after its other commands have ended, or they could land after what the caller does next.

## Tests

`quorate-gateway/src/tests/failed_exec.rs` scripts the store's outcome. Three of its four tests fail without the fix, and the fourth pins the reply that stays. The real phpredis and redis-rs were run with the testers' scripts, and are not in CI for this.

## Cost

A caller with no name gets the id to resolve only if its library quotes the malformed line, and loses the replies that were pipelined behind that `EXEC`. One that resends after a lost connection may apply the transaction twice, as it would after a gateway's crash. No time is added.

## The second fix

The first fix chose a reply by the case of a letter, and sent malformed RESP on purpose. Both are gone, so a caller with no name needs one well-formed answer that no library mistakes.

| Reply to an unknown `EXEC` | Who takes it for something else |
|---|---|
| An error, or anything else that is no array | phpredis, for a failed `WATCH` |
| A closed connection, which was the plan | redis-py before version 5, for a failed `WATCH` |
| An array of errors | Hand-written clients, and the usual code around an ioredis or Jedis that gives no name, for a commit |

There is none, so the gateway does not say "unknown" to such a caller. It resolves the transaction, for as long as that takes, and gives the true replies or `NOTAPPLIED`. It closes with no reply only if the caller has left or the gateway must stop.
A caller whose own timeout passes first is where it would be with a stalled Redis. That leaves redis-py 4 with a `socket_timeout`, which reports a failed `WATCH` then, and needs the manual's idempotency key.

`a_caller_with_no_name_is_told_the_true_outcome_of_each_exec` stops replicas until a commit is caught. The tester's script ran 3,824 payments of the real phpredis through 30 stalls, and none was made twice.

The code `UNSUPPORTED` now goes to every caller with no name. The guess that lower case meant an old go-redis is gone with its guard: such a caller's short pipelines are slowed under overload like anyone's, so it must give its name or turn its retries off.
Refusing every unnamed caller's pipeline instead would fail `redis-cli --pipe`, and drop an unnamed Jedis's writes unseen.
