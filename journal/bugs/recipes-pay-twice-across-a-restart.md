# The manual's recipes paid twice across a gateway's restart

**Found by** three independent testers, all models, on 562c375: one who built a wallet from the manual, and two of Redis libraries.

## How it showed

| With the manual's settings | What happened |
|---|---|
| The README's Python transfer, whose gateway died before its reply | It paid twice, and raised nothing |
| ioredis, node-redis, and redis-rs with a connection manager, whose gateway restarted after `WATCH` | The transaction committed unchecked, and wiped out a saved deposit |
| node-redis's `execAsPipeline()`, while one of two groups stalled | It failed as `NOTAPPLIED` with half of it saved, and the caller sent all of it again |

## Cause

The gateway answered as Valkey would. The manual's advice was wrong, and its tests never lost a connection.

redis-py turns a lost connection under `WATCH` into a `WatchError`, on which `transaction()` runs its function again. The others reconnect in silence. `execAsPipeline()` is a `Promise.all`, which keeps only the first error.

## Fix

The README's transfer has an idempotency key. docs/redis-clients.md has a column of settings for `WATCH`, and names calls that give each command of a pipeline its own result.

The gateway can't close this. A `MULTI` on a new connection is the same bytes whether or not its sender once watched a key on another. Keeping watched connections open through a SIGTERM would not cover a crash.

## Tests

`tests/redis-clients/restarts.py` takes the program from the README and the settings from the manual's table. It kills or restarts a real gateway at a fixed point, for redis-py, ioredis, node-redis and phpredis.
With the old pages it fails for the README, ioredis and node-redis. The advice for redis-rs and for pipelines was checked with the testers' scripts only.

## Cost

The transfer has one more key, and one more read. An ioredis connection that is used for `WATCH` must be made anew after it is lost.
