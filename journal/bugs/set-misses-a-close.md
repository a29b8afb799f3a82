# A `SET` missed a connection that had just closed

An independent tester of clients, a model, found it.

## How it showed

A caller sent `SET k old EX 1000` or an `MSET`, saw that the gateway had read it, and closed the connection. It at once sent `SET k new` on another connection that was already open, as a pool does.
There was no fault. That `SET` was confirmed, and over a quarter of the keys ended as "old". With 30 ms between the close and the `SET`, none did.

## The cause

A plain `SET` [waits for the writes of connections that have ended](write-of-a-closed-connection-lands-late.md), and passes over the young writes of open ones. A connection counted as ended only once its own task had read the close.
The runtime serves the socket that became ready last first, so it often read the `SET` before the close.

## The fix

The gateway registers each socket with an epoll instance of its own, for closes and resets alone. As it parses a remedy, it asks that instance, and the writes of the connections that it names count as abandoned. The commands of one read share that system call.

That alone left the writes that were still unread. A caller that closed directly after its write still lost 403 of 1,791 `SET`s, and redis.asyncio lost 3 of 5,188. `ERASE` had the same gap.

All of a closed connection's input has arrived by the time that the kernel tells of the close, so it now counts as received then. A later remedy of any key waits until that connection has been read to its end.
If the connection's pipeline is full, or a quarter of a timeout passes, the remedy goes on and leaves a mark, which refuses that connection's writes of the key.

An independent tester of the fix, a model, found that a remedy behind a full pipeline still missed a close, in 33 of 47 tries. Input that waits in a backlog kept the time of its read, and the kernel was asked only as it was parsed.
The kernel is now asked before such input gets its time. A first form covered only later reads, and still lost 10 of 376. With the rest of the read that fills the pipeline too, none of 915 was lost.
`a_remedy_behind_a_full_pipeline_ends_a_closed_connections_unread_write` failed without each part. Each read of a full pipeline costs one more system call.

| Rejected | Why |
|---|---|
| Let the `SET` yield for a turn of its thread | The other connection may be on another thread |
| Ask the kernel about the socket of each earlier write | A key with a thousand writers would take a thousand system calls for each `SET` |
| Refuse the write once its close is read | It may be running by then |
| Refuse the unread writes, and never wait | Callers that half-close would refuse each other |
| Repeat the `SET` if a close shows up before its reply | It could take effect twice, around a third caller's write |

## Tests

See the gateway's tests `closes`, and the two tests of closes in crates/quorate/tests/commands/gateway/pauses.rs. Each of those two failed on the build before its half of the fix.

| Load | Lost before | Lost afterwards |
|---|---|---|
| The tester's script, whose first write has been read | 1,024 of 3,609 | 0 of 6,203 |
| The same with the write unread, where "before" has the first half of the fix | 403 of 1,791 | 0 of 2,049 |
| redis.asyncio, which cancels a `SET` after a millisecond | 8 of 3,151 | 0 of 16,342 |

## Cost

Each read that holds a `SET`, `ERASE` or `SETTLE` makes one more system call, under the lock of the unanswered writes. So does each new connection. The gateway has one more descriptor.
[Timed together with the other last fixes](../cost-of-0.3.0.md#the-last-fixes-from-d227d39-to-471d55e), it cost nothing that five runs could show.

A remedy that finds an unread close waits about 2 ms. That did not show in single runs of 4 s on four cores. 16 callers that connect for each `SET` made 4,084 with the wait and 3,573 without. 48 that half-close on one key made 4,486 and 4,474, and none was refused.

## What is left

An unread write still counts as later than its remedy if its connection is open, or has yet to be accepted. That is [a stated limit](write-of-a-closed-connection-lands-late.md#the-limits-that-stay).
Under TLS, the kernel knows of a close only once the caller has closed its socket, and not from its closing alert.
