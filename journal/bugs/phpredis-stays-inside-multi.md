# phpredis confirmed writes that were only queued

It was a lead from a tester of [the fix for hidden refusals](frameworks-hide-a-refusal.md), which had caused it. An independent tester of stock clients showed it. Both are models.

## How it showed

With no fault, an application sent `SADD` inside `MULTI`, and caught the exception. Each later `set()` on that connection returned something true, and wrote nothing. Laravel's `Redis::transaction` has this shape.

## The cause

phpredis raises `UNSUPPORTED` as the command is queued, so its caller never reaches `exec()`. Both ends stay inside the transaction, and phpredis returns itself for each `QUEUED`.

## The fix

After `UNSUPPORTED` inside `MULTI`, each further command gets that code too, until `EXEC` or `DISCARD`. None of them could have run, since the transaction was already spoiled.

Closing the connection was rejected, since a caller that has pipelined its `EXEC` would take that for an unknown outcome. With `ERR`, phpredis hides the refusal again.

## Tests

`a_caller_that_a_refusal_has_left_inside_multi_gets_no_command_confirmed` fails without the fix, and so does Laravel's case in tests/redis-clients/frameworks.py.

## Cost

Nothing on the data path changed. A caller with no name gets errors where Redis would answer `QUEUED`, and the same `EXECABORT`.
