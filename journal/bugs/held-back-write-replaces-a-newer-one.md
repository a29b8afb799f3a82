# A write that waited behind reads replaced a newer saved one

Independent testers of the gateway and of stock clients, both models, found one route each.

## How it showed

- A gateway was stopped for 4 s with some reads and a `SET` in a socket. The sender gave up, and saved a newer value elsewhere. The gateway woke and applied the old one.
- With no fault, one shared connection sent `MGET settings user-N` 150 times a second, with the replicas 20 ms away. The gateway answered 48 a second, and a `GET` of
  another key waited 17 s. A `SET` behind them passed its client's timeout, and replaced a newer value 6 s after a `SETTLE`.

## The causes

A command that is held back counts its time from the last reply, so that a bulk load is slowed and not failed. Every reply to a read therefore renewed the write's time.
A pause also counted for only 100 ms, so a write that was parsed after that seemed new.

Each `MGET` holds its keys until it knows whether to read them again, which is its *mend*. No read could pass that, so `MGET`s with a common key took a round each.

## The fix

A pause that uses up a timeout stays on the connection until its socket has been emptied. A write that arrived before or during it is never renewed. A connection with work
undone compares the thread's total of pauses between its polls, so it can't miss one.

A pipeline comes at once. So a write that arrives after the socket was seen empty, an eighth of a timeout or more into a burst, is another caller's, and is not renewed either.
That also covers transactions on one key, which still take turns.

A mend now takes the reads that wait only for it as riders. It reads all of their keys once, and answers them from that. It takes only commands whose other gets have ended, so it
knows their size, and a stalled group's keys never join. If it fails, the riders read for themselves.

| Rejected | Why |
|---|---|
| Let gets pass a mend | In `MGET a b; GET a`, the mend reads again, and the `GET` could then show the older value |
| The same, and repeat them when a mend runs | Keys with different marks always need the mend, so those would still take turns |
| Run a waiting `MGET` as one multi-get | Nothing bounds the values that it reads |
| A fixed limit on every write | A slowed bulk load would fail |

A connection that gets 4,096 keys behind before any write times out can't be told from a bulk load, and is slowed like one. Its late write is
[refused once its key has been settled or overwritten](write-of-a-closed-connection-lands-late.md) through the same gateway.

## Tests and cost

crates/quorate/tests/commands/gateway/given_up.rs has both routes on real processes. The gateway's own tests `given_up` and `mends` have them in virtual time.

A shared connection that falls a timeout behind now gets `NOTAPPLIED`, as does a loader that sends slowly but still faster than one key can take transactions.
An `MGET` that takes riders is answered a round later. With 200 `MGET`s of ten keys in flight, a gateway answered 12,400 to 15,500 a second, where 0.2.0 answered 16,700 to 18,300
(three alternating runs). The shared connection above now gets all 150 a second, and the slowest took 113 ms.
