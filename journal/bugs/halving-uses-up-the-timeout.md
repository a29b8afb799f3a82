# Halving a wave used up its timeout

**Found by** an independent tester, a model, in 0.5.0.

**How it showed.** A new connection sent 200 `EXPIRE`s of values of 300 kB to an idle cluster 40 ms away, and all of them failed.

**The cause.** The connection had seen no value's size, so the pipeline went as one wave. That read 32 MiB before it failed. Its half fitted that limit, but could not be written in the time that was left. No command had been answered, so nothing renewed the timeout.

**The fix** has two parts.

- The keys that a wave writes may hold 4 MiB. A wave of large values now fails after a round or two of reads, and one that fits can be written in time.
- If another failure would leave the first command less than half of its timeout, that command runs by itself. Its reply renews the others' timeouts, so halving can take any number of steps, whatever its reason. A shared connection's writes are never renewed, so they don't wait for that.

**What I tried.** These are single runs at a round trip of 20 ms, on busy cores. No pipeline had an error.

| Seconds for one pipeline | Before | A limit of 2 MiB | 4 MiB |
|---|---|---|---|
| 2,000 `EXPIRE`s of 8 kB | 1.4 | 2.6 | 1.9 |
| 2,000 `DEL`s of 8 kB | 1.2 | 2.3 | 1.7 |
| Eight `EXPIRE`s of 300 kB, and 700 small `SET`s | 0.3 | 2.3 | 0.3 |
| 4,000 pushes to 200 long lists | 1.0 | 0.9 | 1.0 |

My first version had a limit of 8 MiB, and planned each wave by the largest recent value. The tester's script failed one of four runs with it. It would also have cut a shared connection's waves to 40 keys for one value of 100 kB among small ones.

**Test.** `a_pipeline_on_large_values_does_not_time_out_while_its_waves_are_halved`. The tester's script passed three times, on cores with a load of 80.

**Cost.** Pipelines that rewrite many megabytes take up to 40% longer, as the table shows. Waves grow after each success, so about one in four of theirs fails and is halved.
