# A Redis library's own retry applies a write twice

The journal of [timeouts](../gateway-timeouts.md) admitted it. A tester, a model, added the lead about callers that give no name.

## How it shows

A library gives up on a connection, and sends its commands again on a new one. The first copies have taken effect too. A lost connection does that, and so does a pipeline that outlasts the library's timeout.

## Why no fix is possible

The protocol has no request ids. A pipeline that is sent again has the same bytes as a second one that is meant to count, and may come to another gateway. A server that drops one drops both. Valkey applies it twice too.

The gateway can only avoid causing the retry, and answers within the timeout of each library that it can recognise. A go-redis with no name looks like `redis-cli --pipe`, and redis-py's asyncio client like its blocking one. To cut their long pipelines short
would fail the bulk loads of the others.

The [malformed reply](unknown-exec-reads-as-failed-watch.md) to an unknown `EXEC` also ends a connection. A library that then resends the whole transaction, or the commands that it had pipelined behind it, repeats them, as after a crash. A plain
error in its place made phpredis pay twice with its retries off, which no setting could prevent.

The manual gives each library's setting to turn retries off, and idempotency keys for the rest. tests/redis-clients/restarts.py checks those settings. Jedis, Lettuce and go-redis 9 have still not been run, since their registries could not be reached.

## Cost

Nothing changed. Since 0.4.0 there is no malformed reply, and the threat model states this limit.
