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

## What a third tester found, and the rule that replaced both fixes

The `LTRIM` still ran if the read was in a script inside `MULTI`, of an undeclared key, or in a transaction that also wrote. And the halt behind a lone `EVAL` refused the writes of unrelated keys.
Both fixes had guessed what a failed command read, from whether it may write and from how far its run had come.

**The rule.** A command that fails where Redis's would not holds every key that it *could* have read. That is known before it starts, so no run reports anything and no home's reply changes. [The reference](../../crates/quorate-gateway/README.md#pipelines) has the table.

| For a script | Verdict |
|---|---|
| Hold the keys that its failed run has used | The run ends at its failure, and in Redis would have gone on to other keys. One that times out may have no run |
| Hold its declared keys, and every key once it has been seen to use others | The same gap, until it has first got that far on this gateway |
| Always hold every key | Sound, but a lock's release or a counter that fails would close a shared connection |
| Hold every key, unless its source shows that it reads only `KEYS` | Chosen. The test of the source admits one form of read, and takes all else for unsure |

A script that calls only writes such as `INCR` holds nothing, as those commands would not. A quota is the one exception, since it refuses only a run that has ended. A full namespace therefore closes no connection for a known script.

**The same kind elsewhere.** A write that returns or copies a value, such as `GETDEL`, `LPOP` or `COPY`, now holds its keys too. So does a read that never became a step: an `MGET` of over 16,384 keys or with a long name, and a read in a transaction that is too large. Its keys may not have been parsed, so it holds every key.
My first version took an oversized `SET` for such a read, and also refused the writes *ahead* of it. An old test caught both. A failed listing holds nothing, since it shows no value. Nor does `NOSCRIPT` or `NOPERM`, which Redis gives too.

**Tests.** `no_delete_follows_a_transaction_or_a_script_whose_read_has_passed_a_limit` has both of the tester's scripts. The others are `a_delete_does_not_follow_a_failed_write_that_reads`, `a_delete_does_not_follow_a_read_that_is_too_large_to_run` and `only_plain_calls_on_declared_keys_pass`.

**Cost.** A script that names the keys of its reads in another way, even by `local key = KEYS[1]`, and that passes a limit or times out, now retires a connection that pipelines at its next write. That includes `EVAL_RO`, and a queue's script that meets a full hash.
