# Frameworks took a refusal for an answer

An independent tester of stock clients, a model, found it in 0.2.0.

## How it showed

With no fault, django-redis confirmed 400 increments and left the counter at 103. Laravel's rate limiter admitted 100 of 100 attempts under a limit of five. Neither raised an error.

## The causes

Both send `EVAL`, and got `ERR unknown command`. phpredis returns `false` for that code, which Laravel reads as "the key exists". django-redis takes any error reply to its
script for a number that is too large, and then gets and sets the key.

phpredis hid every other command that the gateway lacks in the same way: `flush` said that it had succeeded. It also hid the refusals that follow `SELECT 1`, so a limiter on database 1 read every count as absent.

## The fix

A caller that may be phpredis gets those refusals under the code `UNSUPPORTED`, for which that library raises an exception.

No error reply stops django-redis. Its script alone gets the malformed reply that an unknown `EXEC` already had. redis-py raises a protocol error that quotes the cause, and the gateway logs it.
A tester of the fix, a model, showed that the fork django-valkey writes `server.call`, so the gateway now matches both.

| Rejected | Why |
|---|---|
| Close the connection after every script | A search of public code found programs that try a script, look for `unknown command 'eval'` in the error, and fall back. They keep that error and their connection. Closing would also fail the other callers of a shared connection |
| The new code for every caller | Only phpredis needs it, and others may compare the code |
| Refuse the connection's later commands | django-redis falls back on any connection of its pool |
| Recognise the two scripts, and run them | That is a feature, and each release of a framework can change its scripts |

A key or value past a limit keeps the code `ERR`, which the manual has promised. A program of another kind that hides an error is still not protected.

## Tests and cost

The gateway's tests `refusals` have the replies, and failed before. tests/redis-clients/frameworks.py runs both frameworks, and both of those cases fail on 0.2.0. It costs no time.

The new code [left phpredis inside `MULTI`](phpredis-stays-inside-multi.md), which is fixed.

## Since 0.4.0

The gateway runs [scripts](../scripts.md), so both calls work, and the malformed reply is gone. django-redis still hides the error of a script that failed, which that entry deals with.
