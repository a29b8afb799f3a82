# Many searches of a long list stalled a gateway

**Found by** an independent tester, a model, in 0.4.0 too. One connection sent 3,000 `LREM`s or `LPOS`es of a list of 100,000 short elements, in a pipeline or in `MULTI`. The gateway stopped for 7.5 s, and other connections' `SET`s ended as `UNKNOWN` or `NOTAPPLIED`.

## Cause

[The bound on one run](one-connection-stalls-the-others.md) read the clock only after 4 MiB of values, and counted a list's head and not its pages. Any command that costs more than its keys' size escaped it: `LCS` and `SRANDMEMBER` with a negative count did too. And the runs of many connections added up.

## Fix

- Every run is timed, by its thread's CPU time. An estimate of bytes only decides whether one command is too wide to begin, and now covers those commands.
- The runs of a thread share a token bucket, of half its time. A lone run may take 50 ms, where it had 5.
- Connections take turns at wide reads, and the thread serves all others between two turns. Before that, 300 `SMEMBERS` of 1 MB kept a `SET` waiting for 3.8 s, and after it for 0.5 s.
- A client gets at most 1,024 pages at once for calls that need many. That [was too few](distant-servers-refuse-list-reads.md), and is now 16,384.

At first the tester's pipeline took 53 s. A batch runs again after each fetch of pages, and the runs that still lacked some emptied the bucket. Such a run now ends at its next search, and the pipeline takes 13 s.

Running a batch on a worker lost, since an update's function can't wait. Keeping pages between batches would be faster, but is a cache that would need a bound of its own.

## Tests

`others_are_served_throughout_commands_that_cost_more_than_their_keys_size` and `others_are_served_throughout_the_slow_reads_of_many_connections` both failed before the fix, the first at its `LCS`es. The tester's script passes, and others wait at most 0.07 s.

## Cost, and what stays

A pipeline of searches takes about twice as long, since it gets half of the thread. 3,000 in one `MULTI` are refused at the timeout.

Thousands of connections that each move a megabyte still overload the client's thread and the servers. Small commands can then time out with them: beside 5,100 such connections on three busy cores, 16 of 1,005 `SET`s failed, and one waited 4.3 s. A later run failed 8 of 482. `known_issue_a_crowd_of_large_gets_fails_a_small_put` shows one cause: nothing knows a value's size before it arrives, and a connection's first operation is never held back. No fix was built.
