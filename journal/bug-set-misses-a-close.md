# A `SET` missed a connection that had just closed

An independent tester of clients, a model, found it.

## How it showed

A caller sent `SET k old EX 1000` or an `MSET`, saw that the gateway had read it, and closed the connection. It at once sent `SET k new` on another connection that was already open, as a pool does.
There was no fault. That `SET` was confirmed, and over a quarter of the keys ended as "old". With 30 ms between the close and the `SET`, none did.

## The cause

A plain `SET` [waits for the writes of connections that have ended](bug-write-of-a-closed-connection-lands-late.md), and passes over the young writes of open ones. A connection counted as ended only once its own task had read the close.
The runtime serves the socket that became ready last first, so it often read the `SET` before the close.

## The fix

The gateway registers each socket with an epoll instance of its own, for closes and resets alone. Before a remedy starts, it asks that instance, and the writes of the connections that it names count as abandoned. The commands of one burst share that system call.

| Rejected | Why |
|---|---|
| Let the `SET` yield for a turn of its thread | The other connection may be on another thread |
| Ask the kernel about the socket of each earlier write | A key with a thousand writers would take a thousand system calls for each `SET` |
| Refuse the write once its close is read | It may be running by then |
| Repeat the `SET` if a close shows up before its reply | It could take effect twice, around a third caller's write |

## Tests

The gateway's tests `closes` failed without the call to the kernel. `a_set_that_is_sent_just_after_a_close_ends_that_connections_write` in crates/quorate/tests/commands/gateway/pauses.rs has it on real processes.
The tester's script lost 1,024 of 3,609 `SET`s before, and none of 4,485 in two runs afterwards.

## Cost

Each burst of `SET`s, `ERASE`s or `SETTLE`s on a connection makes one more system call, under the lock of the unanswered writes. So does each new connection. The gateway has one more descriptor.

## What is left

A write that the gateway has not read when it reads the `SET` still counts as the later one, which is [a stated limit](bug-write-of-a-closed-connection-lands-late.md#the-limits-that-stay). The tester's second script cancels a `SET` of redis.asyncio after a millisecond.
It lost 8 of 3,151 before, and 3 of 5,188 afterwards. That script can't tell whether the gateway had read the first write, so those three are only presumed to be of this kind.

A remedy could wait until every closed connection has been read to its end, and take its place in the order only then. That needs a check between reading and parsing on every connection, and was not built. Refusing the unread writes
in place of waiting would fail callers that half-close. Neither covers a connection that has yet to be accepted.
