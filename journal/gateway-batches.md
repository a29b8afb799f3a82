# The gateway's cost for each command, its threads, and overload

All figures come from a few cores of a busy machine, with f = 3.

## A queue in place of futures

A get through the gateway cost 18.2 µs against the library's 12.9, and the thread that serves connections took 19% of the profile. Parsing was
almost none of that. Each command had four allocations, a channel, a waker, several readings of the clock, and four visits to a table of large entries.

Now a connection hands the library all of a turn's operations under one lock, and collects the results the same way. Its steps live in one ring, and
a key's lane is a chain through that ring. A lone get or put reserves no memory in advance. The two changes were made together, and not measured apart.

| | Gets per CPU-second: library, gateway | Gateway over library | The serving thread's share |
|---|---|---|---|
| Futures | 77,400; 55,100 | 0.71 | 19% |
| Queue | 70,500; 62,800 | 0.89 | 12% |
| Queue, after the library's own speed-ups | 82,900; 85,100 | 1.03 | 14% |

Each row is one run. The library's load generator still uses a future for each operation, which is why the gateway can match it. Puts gained nothing
that could be measured, since that thread takes 2% of their cost. What is left of it is mostly cache misses: a result comes 25 ms after its request, from another core.

Prefetching the values, and sweeping the table of lanes in place of removing each entry, took away the two largest of those misses, which were 1.1% and
0.8% of the profile. The thread's share went from 14% to 11% in one run each, of which half was the kernel's and may be noise. The totals did not tell them apart.

## Overload

Only long pipelines used to be slowed, each by a width of its own. Short ones got errors, for the sake of go-redis, which
[the gateway can now recognise](gateway-timeouts.md). And a thousand connections that each begin with 16 operations are too many. So all
connections share one limit on load, which grows while operations take under a quarter of the timeout, and shrinks above three eighths.

In each row, every connection sends one pipeline at once, on six cores that end about 42,000 increments a second.

| Connections, commands on each | Errors before | Errors after | Longest wait for a reply | Peak memory |
|---|---|---|---|---|
| 30, 3,000 `INCR` | 75,941 | 0 | 0.24 s | 159 MB |
| 150, 3,000 `INCR` | 440,073 | 0 | 0.33 s | 363 MB |
| 1,000, 400 `INCR` | 384,490 | 0 | 0.36 s | 378 MB |
| 200, 3,000 `SET` of 300 B | 444,547 | 0 | 0.84 s | 796 MB |

The library's own refusals were no use as the signal, since they came after a second of waiting, when a command has too little time left.

The shared limit first replaced the widths. That was wrong: it remembers a quick cluster, so a bulk load that met a slow one started thousands
of updates and timed out. A long pipeline has its width again. Short pipelines can still get errors in the first wave after such a sudden slowdown.

## The thread autoscaler

The gateway opened four clients, and tried another whenever those at work were 85% busy. On six cores, with five gets to one put and 8,192
in flight, it had no second client at work in either run: 32,700 and 36,100 operations per CPU-second, against 32,600 and 32,800 with one
client. Its only gain was the one in gateway-pipeline.md, twice the rate for a lone gateway with cores to spare. A fixed number of clients
gives that too, so `--client-threads` is now a fixed number, 1 by default. That removed the router, its table of slots, and the search of
every client for a put in doubt before each write. `5d09c58` has the autoscaler.

The threads that serve connections stay as they were. They tripled the rate of 5,000 unpipelined connections, and cost nothing below 256.
