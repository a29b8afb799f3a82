# A pipeline deleted what its failed read had not shown

**Found by** an independent tester, a model, in 0.5.0.

**How it showed.** A consumer drained a key with `LRANGE` and `LTRIM`, or `HGETALL` and `DEL`. The read failed, and the write ran. That took a stall under ioredis, one group's outage under redis-py, or only a list of 17 MB, of which 17,000 elements went unread.

**The cause.** Only a failed write halted a pipeline, on the reasoning that nothing behind a read could depend on its reply. But its caller depends on getting that reply, which in Redis can't fail.

**The fix.** A read that fails by a timeout, an outage, overload or a limit fences its keys. A write of such a key is refused, which halts the pipeline like any failed write. On a connection that pipelines the fence lasts, for [the same reason as a halt](../failed-pipelines.md).
The reads just ahead of a write that waits out a stall now wait too, or that write would fail unseen.

To halt at every failed read was simpler. But one caller's oversized `LRANGE` would then close the connection that it shares, each time.

**Tests.** The gateway's tests `unread`, and `the_reads_ahead_of_a_write_wait_with_it`.

**Cost.** A caller that has pipelined, and writes a key after its read has failed, gets one refusal and a new connection. ioredis would hide that refusal, so its connection is closed once it is idle.
With `--unordered-pipelines` no connection is retired, so the fence ends once the error has been sent and the input is empty.

## What a second tester found

A read that passed a limit inside `MULTI` or a script counted as that command's own fault, and its `LTRIM` ran. Every failure of a step that only reads now holds its keys, and a lone script that has called no write halts its pipeline. A script that has written does not, since a queue must still be able to shrink a hash that has refused a job.
The test is `no_delete_follows_a_transaction_or_a_script_whose_read_has_passed_a_limit`.

A pooled connection also refused a write of the key 20 s after a stall, and would have hours later. Such a connection is now closed once it has been idle for 10 s, if its library looks for a close before it sends. A shared connection of node-redis still refuses one write.
