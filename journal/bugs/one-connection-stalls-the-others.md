# One connection's commands stalled all the others

**Found by** two independent testers, both models.

## How it showed

A pipeline of 1,000 `SINTERCARD`s on large sets stopped a gateway for seconds, and other connections' `SET`s ended as unknown. So did `SETBIT` and `BITCOUNT` in turn on 1 MiB, and one `HSCAN` with a long pattern.

## Cause

Only scripts had a limit on the client's thread. Batches and transactions ran there to their end, as did the reads that share one get on a connection's thread. A pattern took its length times the text's, up to 10^9 steps.

## Fix

Each of those loops counts the bytes that its commands may go through. Past 4 MiB it has 5 ms more.

| Run | Then |
|---|---|
| A batch, or reads that share a get | The rest go in the key's next operation |
| Merged transactions | They start again in smaller groups |
| One transaction or script | It runs again on a worker. So does one with a single command of over 4 MiB, before that begins |

Patterns are matched by shift-and, in at most 17 steps for each byte.

Sets that are combined count eightfold. Without that, 4 MiB of intersections took about 200 ms in a debug build.

Running a slow merge on a worker, for a third of its time, was tried and removed. Most such runs were thrown away, and the time that they took made the rest of the pipeline expire.
Bytes alone lost, since `HINCRBY` is cheap on a large hash, and a hot one must stay merged. Time alone lost, since a busy machine would cut small batches at random. A limit on a pattern's length times the text's would have refused calls that 0.4.0 took.

## Test and cost

`others_are_served_throughout_a_slow_pipeline_or_transaction`. A slow transaction reads its keys twice, and a slow pipeline reads its key again after each few milliseconds of work.
In a debug build on busy cores, 200 pipelined `SINTERCARD`s took 11 to 15 s, and a bystander waited at most 0.05 s. The tester's 1,000 passed three times before sets counted eightfold, with waits of up to 1.27 s, and were not run after.

## What came after

That bound was for each run, so many connections added up, and it [missed some commands](searches-of-a-long-list-stall-a-gateway.md). One connection could also [fill the workers](slow-scripts-take-every-worker.md).
