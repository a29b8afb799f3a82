# A stall dropped a pipeline, and its library raised nothing

An independent tester of the defaults, a model, found it in 0.3.0.

## How it showed

Two of four replicas were stopped for 1.75 s. A Jedis pipeline of 1,000 `SET`s got `NOTAPPLIED` for each, and `sync()` returned as if all were well. ioredis's `exec()` resolves in the same way. Redis would have saved every write.

## The cause

The gateway answers within 1.5 s, so that a library does not give up and send again. These two keep a pipeline's errors in results that loaders discard.

## The fix

A write is *patient* if its caller has named one of those libraries, and it arrived together with another command. It may take a minute more than its timeout. Jedis raises its own error after 2 s of silence, and closes the connection, which ends the wait.

Past its timeout such a write counts as [given up](../given-up-writes.md), so it replaces no later `SET` or `DEL` through any gateway. That is what makes the wait safe, for an ioredis caller that has a timeout of its own.
A write that waited through a long pause of the gateway is refused as before.

| Rejected | Why |
|---|---|
| Keep the short deadline, and run a refused write again | The writes that the stall catches in flight end as unknown, and can't be repeated. Only the client's own pursuit can finish them, so the operation itself gets the long deadline |
| Close the connection in place of an error | ioredis then sends every unanswered command again |
| Wait for every caller | redis-py and go-redis would time out, and apply the pipeline twice |
| Wait for every write of these libraries | A lone command's error is raised, and says more than a timeout does |

A client fails a call after one second if more than f members are down, whatever its deadline. The first version missed that, so a restart of two replicas still dropped the pipeline. A patient write now runs again after that refusal.

## Tests

The gateway's tests `stalls` have the wait, its ends and the later write. `a_pipeline_of_jedis_is_saved_after_a_stall_or_a_restart` has real processes. The tester's script, which imitates Jedis, fails on 0.3.0 and passes now. Jedis itself was not run.

## Cost

In an outage, the callers that share an ioredis connection wait with the pipeline ahead of them, as they would for a stalled Redis. Other errors, such as a full quota, still go unseen, as Redis's own do. So does a stall of over a minute with ioredis.
