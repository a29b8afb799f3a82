# What follows a failed write of a pipeline

## The problem

The gateway promises that no write of a pipeline runs behind one that has failed. 0.5.0 refused writes until the error had been sent and its input was empty for a moment. [The rest of a pipeline that was still on the network then ran](bugs/pipeline-goes-on-behind-a-failed-write.md).

No rule that reads only the connection can be exact. One caller sends A, reads its error, and sends B. Another sends A and B together, and the network delays B. The gateway gets the same bytes at the same times.
So it must either run the second caller's B, or refuse the first caller's B for as long as the connection lasts.

## The candidates

`tests/redis-clients/failed_pipelines.py` sends three writes as one pipeline through a relay. The first succeeds. The second meets an outage, and the third is let through 2 s after that has ended. The outage ends at the first error, or after 7 s.
For ioredis the second is a transaction, since its other pipelined writes already wait. [The patch](../experiments/failed-pipelines.patch) has the two candidates that lost. Each cell is one run, on default and on advised settings.

| Library | 0.5.0 | Wait out the stall | Refuse until a second of silence | Retire the connection |
|---|---|---|---|---|
| redis-py, sync and asyncio, default | The third ran | **All three ran twice** | The third ran | Right |
| The same, advised | The third ran | Right, but the call timed out | The third ran | Right |
| ioredis's `pipeline()`, both | The third ran | The third ran | The third ran | Right |
| ioredis's unawaited commands, default | The third ran | The third ran | The third ran | **The third ran,** since it was sent again |
| The same, advised | The third ran | The third ran | The third ran | Right |
| node-redis | The third ran | Right | The third ran | Right |
| phpredis, both | The third ran | Right | The third ran | Right |

Waiting outlasts redis-py's 5 s, and does nothing for failures other than stalls. The silence fails whenever the delay is longer than it. The relay acknowledges what it gets, as any proxy does, so asking TCP would not have changed that column.

Two more were not built. The kernel can tell that a local caller has read a reply, and TLS 1.3's key update can tell it of a remote one. But Node and asyncio read eagerly while the rest of a pipeline waits in their own buffers.
An error that makes redis-py drop its connection, such as `LOADING`, also makes it send the pipeline again.

## The rule

A connection that has ever pipelined runs no write after one has failed. That rests on no clock and no name. Pipelining is a fact of the input: something came while a command on keys had no reply.
It lasts for the connection's life, since a shared connection's callers may happen to take turns for a moment.

The caller then needs a new connection, and a close is the only way to make a stock library open one. Its time affects only what crosses it.

- **A close at once would double writes.** redis-py sends a whole pipeline again if the connection ends amid it. So the connection stays until its caller writes again and then falls silent for half a timeout. The last reply waits for that, or a loop of retries would never be silent.
- **A shared connection is never silent,** so for other libraries it closes at the next write. ioredis does not send the rest of a `pipeline()` again.
- **A doubt is ended first.** The library takes its connections for one, and the new one would not know that a write may yet land.
- **`SETTLE` changes no value,** so it now runs behind a failed write.

## What it costs

| 64 callers on one connection, in a stall of 2 s | Failed calls in 0.5.0 | Now | Closes |
|---|---|---|---|
| node-redis | 64 | 192 | 1 |
| ioredis, default | 64 | 128 | 1 |
| ioredis, advised | 64 | 192 | 1 |

Each was served again in the second after the stall, and no counter was wrong. A pooled connection that has pipelined refuses one more write unless it first rests for 10 s, and under redis-py that refusal takes 750 ms.
A program that never connects again, or a node-redis with no listener for errors, now ends where it used to get errors.

A tester's load of pipelines up to 6,000 deep, under constant faults on four overloaded cores, pays more. In one run of each, 41,000 commands succeeded against 70,000 on 0.5.0, and 55,000 lost their connection against 14,000. That compares a test build with a release build, so it overstates the first gap. Neither had an anomaly.

A new connection had forgotten how long calls take. With transactions of 800 ms it then served 41 payments of 130, where the old one served 41 of 81. So a connection's first call now sets that estimate, and one whose callers keep sending closes right behind the errors. That restored the 41 of 81.

## What is left

| Case | Why | Test |
|---|---|---|
| A connection's first pipeline, if the network has delivered its first write and not one byte more | It looks like a caller that waits for each reply. Retiring those too would close every pool's connections in each stall | `known_issue_a_connections_first_pipeline_goes_on_if_only_its_failed_write_had_come` |
| A library whose retries are on, if the rest of its pipeline crosses the close | ioredis sends unawaited commands again. redis-py sends the whole pipeline again, if its input pauses a second time, for half a timeout. The manual says to turn both off | `test_known_issue_ioredis_by_default_sends_the_rest_again` |

### Retiring every connection

That would end the first case. [A script](../experiments/suspects/retire_all.py) tried it on the real programs, by having each connection begin with two pipelined reads. Sixteen callers waited for each reply, through a stall of 2 s. Each cell is one run.

| Callers | Failed calls today | If all are retired |
|---|---|---|
| redis-py's pool | 16 | 38 |
| One plain connection each, as with redis-rs or hiredis | 16 | 32, and all 16 ended for good |

The manual tells such a program to send a refused write again, and any stall would now end it. The case that this prevents needs the network to stop exactly behind a connection's first write. So it was not kept.

### Another gateway's overwrite

A pipeline that waits out a stall [halts behind a write that another gateway has ended](bugs/write-follows-a-refused-one.md#only-one-clock-can-show-which-came-first). To go on, the gateway must know that the overwrite had not been answered before that write was sent. Two more ways to learn it were weighed on paper.

| Way | Why it fails |
|---|---|
| Take the time from the overwrite's ballot | No server checks a ballot against its clock |
| Get each waiting key once its write is overdue. If that shows no cutoff yet, any later one came after the write | It is exact when it succeeds. But it races the overwrite as the stall ends, with thousands more reads, and learns nothing if only this gateway was cut off |

## The stage `unknown-outcomes`

It runs with the default order again. Each stranded increment has a connection of its own, and its control then shows 101 and 222 wrong counts in two runs.

It requires a `SET` of unknown outcome, which few faults give: three pipelines in a run on 0.5.0, and two, none and four since. A retired connection refuses some of those `SET`s, and the run with none failed as proving nothing. Its faults now go on until there is one.
