# A fee of zero stopped a script half way

An independent tester, a model, found it before scripts were released.

## How it showed

A payment debited the payer, failed at `HINCRBY` with `-fee`, and never credited the payee.

## The cause

Lua's negative zero was written as a score is, as `-0`, which is no integer. Valkey writes `0`.

## The fix and its test

The sign is dropped. tests/redis-clients/scripts.lua has the case, beside the other [differences](../scripts.md#the-interpreter) that the tester found. It costs nothing.
