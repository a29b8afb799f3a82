# Pipelines in the gateway

## Order on one key

Redis runs a connection's commands one at a time, and applications lean on that: `SET k 1`, `INCR k`,
`GET k` in one pipeline must answer 2. Here each command takes one to three rounds to the replicas.

| Option | Verdict |
|---|---|
| One command at a time per connection | Correct, but a pipeline would be no faster than waiting for each reply |
| Submit everything at once | Wrong. The client library treats overlapping operations as concurrent. Even two reads can go backward, if a write is under way |
| One operation per key at a time | Correct, but 1,000 `INCR`s would take 3,000 rounds |
| One operation per key, carrying all the commands that wait | Chosen |

The waiting commands have all been sent and none has been answered, so it is linearizable to apply them at
one instant. Each command is a pure function of the key's value, so the gateway folds them: once inside the
update to get the value to store, and once more, from the value that the update found, to get the replies.
A run that starts with a plain `SET` needs nothing from the old value, and goes as one put. Leading reads
go alone, so that `GET`, `SET` stays out of consensus. A property test compares random pipelines, under
random delays, with the same commands sent one at a time.

## After an unknown outcome

A write that timed out may land later, behind a command that was pipelined after it.

- Running the later commands anyway breaks the order, silently.
- Closing the connection is strict, but redis-py answers a closed connection by sending the whole pipeline
  again, which applies twice the writes that had succeeded.
- Refusing the key for the rest of the connection's life is strict too, but a pooled connection lives for days.
- Chosen: refuse the key until the error has been written and the input is empty. What remains is a command
  that crosses the error on the network. The gateway can't tell it from one sent after the error was read.

## The timeout

The first version used the library's default of five seconds. redis-py 8.2's defaults turned out to be a
socket timeout of five seconds and ten retries. In a stall it would have given up just before the gateway's
error, and sent its `INCR` again. The gateway's default became four seconds, and [later 1.5](gateway-timeouts.md). The error codes are new
words for a like reason: clients know Redis's own `TRYAGAIN`, `LOADING` and `CLUSTERDOWN`, and some retry on them.

## The parser

redis-protocol 6.0 was read and not used. Its decoder takes a buffer and returns a whole frame or
"incomplete", with no state between calls and no limit on lengths. A request that arrives in pieces is
parsed from its start each time, a declared length can't be refused before its bytes are buffered, and arrays
nest by recursion. Requests are only flat arrays of strings, so a resumable parser for them is short.

Redis closes the connection on an oversize argument. The gateway answers at once and discards the rest
instead, because a client that is still writing would see a broken pipe and never the cause.

Replies were compared byte for byte with Valkey 9.1's on random pipelines (`tests/redis-clients/differential.py`).

## CPU

All figures are from a 32-core machine whose load average was between 35 and 55, so they show proportions
only. They are for the thread that serves connections, which also hashes each key's name.

| Load, from redis-benchmark with 300-byte values, f = 3 | µs an operation |
|---|---|
| `GET`, 16 connections, 128 deep | 2.6 to 2.9 |
| `SET`, the same | 3.3 |
| `GET`, 2,000 unpipelined connections | 24 to 30 |

Unpipelined, 60% of the thread's time was in the kernel: 35% in the one `sendto` of each command and 15% in its
`recvfrom`. No function of the gateway's own took more than 4%.

Two changes were tried, in three alternating runs of 100,000 operations at 20,000 a second, with f = 1.

- Pausing the thread for up to 250 µs between turns, as the client's and replicas' threads do. The guess was that
  wake-ups were a large part of the unpipelined cost. It took 28, 29 and 33 µs an operation with the pause, and
  28, 27 and 34 without; over four pipelined connections, 10 to 11 either way. It was removed.
- Going back to the start of an empty input buffer, instead of moving on through its 16 KiB. It saved no CPU.
  Peak memory with 2,000 connections was 96 to 112 MB, against 111 to 126 MB before, so it stayed.

## The gap to the library

Beside etcd, gateways did 22,000 operations per CPU-second on Zipf keys, and the library 35,000. The hop was blamed. But
split by role, at 2,048 in flight on 8 cores, the hop was the smaller part: the replicas spent 46 µs an operation behind gateways
and 33 behind the library. Replies leave a connection in order, so many of the operations "in flight" are finished and
waiting, and the replicas get smaller batches. At 8,192 in flight the replicas spent 28 µs either way.

One run of 3 s each at `f3fd2d9`, on 8 cores of an idle machine, with three liars, two gateways and 100,000 keys:

| Load | In flight | Library, per CPU-second | Gateways |
|---|---|---|---|
| 5 gets to 1 put, Zipf | 8,192 | 36,936 | 31,259 |
| | 2,048 | 27,058 | 23,851 |
| 5 gets to 1 put, uniform | 8,192 | 32,052 | 29,287 |
| Wallet mix | 2,048 | 19,451 (swap p99 64 ms) | 18,737 (46 ms) |

The gateway and its caller together spend 2 to 4 µs an operation more than the library's process does. The serving thread's
profile is flat: no function takes over 5% of it.

- Keeping lanes in a slab, with one hash and one clone of each key, was built and removed. The thread took 2.3 and 2.4 µs an
  operation before, and 2.5 and 2.8 after, in a turn that was slower throughout.
- Pausing that thread was tried again: 1.8 and 2.5 µs without, 1.9 and 2.9 with.
- Letting a key's reads overlap was not built. It needs each read's version, to keep them from going backward.

## Threads

**For connections.** An unpipelined command costs its thread about 26 µs, mostly in the kernel, so one thread stops near 40,000
a second. With 5,000 such connections to two gateways on 32 cores, one thread each gave 74,824 ops/s (get p99 262 ms), and a thread
for each 256 connections, up to 8, gave 241,444 (98 ms), in one 2 s run each. Each thread has a runtime of its own, and they fill
one by one, so a few pipelined connections still share one.

**For the replicas.** The first rule added a client when the others were 85% busy. But a driver's batches shrink to fill its time,
so it is busy at loads that it could double. On 8 full cores gateways then spent 13 µs an operation instead of 10 on uniform keys,
and 26 instead of 15 on the wallet mix. Now a new client is a trial, and stays only while more gets done.

The first trial rule never fired: it wanted four half-seconds in a row at 93%, from a CPU time that is reported only ten times a
second. Judged over whole seconds, one gateway in front of two groups went from one client to three within six seconds, and did
238,292 ops/s against 117,886 with `--client-threads 1`. That is one 2 s run each, on a machine that had other load.
