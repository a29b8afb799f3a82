# A long pipeline's writes are refused with time left

**Found by** CI. In `tests/redis-clients/long_pipelines.py`, 15 of 25,000 increments got a true `NOTAPPLIED`, while the cluster had a quorum for 3 ms in every 153. Release 0.3.0 has it too.

**Cause.** The gateway's window and the client's flow control learn their limits apart. When the window was the wider, operations waited in the client's queue, which sheds those that wait a second under overload.
The gateway passed that refusal on, though a long pipeline's timeout counts from the last reply. It also took a shed operation for a quick one, and widened its window.

**Fix.** An operation of a long pipeline that was shed after waiting narrows the window, and starts again if it has time left. One that was refused at once is not repeated, so nothing spins. Short pipelines are refused as before.

| 24 clusters at once on 32 cores, test builds | Runs that failed |
|---|---|
| 0.3.0 | 6 of 10 |
| Before the fix | 12 of 14 |
| After | 3 of 24 |

The three that remain reached their real deadlines, for [two other causes](slow-write-ends-a-long-pipeline.md).

**Test.** `a_long_pipelines_write_that_the_client_sheds_starts_again` failed without the fix.

**Cost.** One comparison for each operation that ends. It was not timed.
