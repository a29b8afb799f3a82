# A write whose connection had ended took effect after its remedy

Independent testers of the gateway, of stock clients and of the known limits, all models, found it.

## How it showed

A client sent `SET session v EX 100`, lost or cancelled its connection, and sent `SETTLE`, `ERASE` or another `SET` on a new one. That succeeded, and then the old `SET` took effect.

In a second form, `SETNX lock` ended as unknown, and a `DEL lock` crossed that reply. It found the key absent and wrote nothing, and the lock appeared later.

## The causes

A connection runs all that it has taken, since `printf ... | nc` must work, and nothing ordered other connections after it. `SET EX` reads the clocks first, so a later command
easily passed it. And a key's fence was lifted once the error had been written, whenever the client read it.

## The first fix

A connection that ends lists its unanswered writes for the whole gateway. `SETTLE`, `ERASE` and a plain `SET` wait while their key is listed. A live connection lists nothing, so the
usual cost is one atomic load.

A connection also remembers the keys of its unknown writes. Its next update of one writes even if it changes nothing, which closes the instance as a settle does.

The gateway's tests `given_up` show both.

An independent tester of the fix, a model, sent `QUIT` before closing, and all of 30 erased keys came back. After `QUIT` the gateway reads no more, so it never saw the close. A connection's writes now count as abandoned
whenever it stops taking requests. `a_write_before_quit_comes_before_a_later_erase` failed before that.

## What it missed

Testers, all models, showed three more routes, since a gateway knows of an ending only once it has read it. The close could be delayed, or lie behind a full pipeline. And a shared connection that was
thousands of keys behind never ended at all: its `SET` replaced a newer value half a minute after a `SETTLE`.

The fix also had a bug of its own. A live command waited for writes that were abandoned after it came, so clients that looped on `SET` and `QUIT` starved an `ERASE`, and took turns themselves.

## The second fix

The gateway lists every write from when it is parsed until it ends, by the time at which it was read. A *remedy* looks only at those before it.

| Remedy | Ends the earlier writes of |
|---|---|
| `SETTLE`, `ERASE` | Every connection |
| A plain `SET` | Connections that have ended, and any other if the write is a timeout older |
| A plain `SET` in a slowed pipeline | Connections that have ended, and only by waiting |

It waits for a write that is running or young, and has one refused that has not started within half a timeout. So a client that reads no replies holds no key, which had been the objection to this design.

A full connection now reads up to 8 MiB ahead, and notes when each part came. That also shows it a close. While any connection has such input, a remedy leaves a mark, which refuses the key's older writes as they are parsed.

| Rejected | Why |
|---|---|
| Refuse every earlier write, and never wait | An `ERASE` that raced a `SET` by a millisecond would fail it, with no fault |
| Let a plain `SET` wait for all earlier writes | Two shared connections that write one key would advance by one command a round |
| Rely on the client's queue for the order | A transaction, or an update that meets a lock, leaves that queue |
| Take a gap in the input as the end of a pipeline | A busy shared connection has none, and a loader that pauses would fail |
| Answer OK to a superseded `SET`, as if it had come first | A read before it in its pipeline may have shown the newer value |
| Take unread input to be as old as the last empty socket | A connection that stays busy could never write a settled key again |

The gateway's tests `remedies` have each route and the crowd, and four of the six failed before. The other two pin what must not change. crates/quorate/tests/commands/gateway/remedies.rs has the unparsed write on real processes.
Each of these was later seen to fail with one rule taken out: the marks, the wait, the refusal of stuck writes, or the exception for loads or for crowds.

Each write now takes a shared lock four times. In three alternating runs of redis-benchmark on 32 cores, with 16 connections 64 deep, that did not show. `SET`s of random keys ran at 47,000 to 55,000 a second,
and before at 37,000 to 50,000. Those of one key ran at 241,000 to 258,000, and before at 230,000 to 253,000.

A slowed load's write gets `NOTAPPLIED` if another connection overwrites its key meanwhile. The `SET`s of one key from connections that close their sending side at once take a round each.

## What a tester of the second fix found

The tester was a model. Each of the first three has a test in `remedies` that failed before.

| How it showed | Cause | Fix |
|---|---|---|
| A closed connection's `SET` replaced a later one that was sent with `QUIT`, in 14 of 30 tries | `QUIT` counted as an ending, and the waiting `SET`s of ended connections went together, to spare a crowd its turns | After `QUIT` the gateway discards input until it sees the close, and only that is an ending. Those `SET`s keep their order |
| 64 connections that pipelined `ERASE k` and `SET k` failed 72% of their commands | Each `ERASE` waited for the last connection's `SET`, which waited behind its own `ERASE` | A remedy passes over the young writes of an open connection whose own remedy of that key has had to wait |
| A `SET` behind an `MGET` of its key ended no earlier write | Any command behind a call counted as slowed | It counts as slowed only after half a timeout |

## The third fix

The same tester showed two more routes, and that [crowds were refused](overwrites-refuse-each-other.md).

**A `SET` behind a slow `MGET`** counted as slowed after half a timeout, and ended nothing. Time no longer matters. Only a `SET` in a pipeline of over 4,096 keys spares other connections' writes.

**A gateway that was stopped for 0.6 s** read an `ERASE` before the `SET` that had come 0.3 s earlier, and 3 of 60 erased keys came back. After a pause, nothing says which of two sockets filled first. So the gateway remembers the remedies of the
last timeout. A write that is read just after a pause is refused if a remedy that would end it has been read since the pause began. If the write is read first, the remedy waits for it as ever. Neither order needs a guess.

| Rejected | Why |
|---|---|
| Have remedies wait until the thread has caught up | Two writes that both waited still have no order, and under overload every `SET` would wait |
| The kernel's time of arrival | Unix sockets have none |
| Refuse every write of a closed connection after a pause | It misses open connections, and fails callers whose keys nobody touched |

The gateway's tests `pauses` and `a_set_behind_a_slow_mget_ends_an_overdue_write` failed before, and so did crates/quorate/tests/commands/gateway/pauses.rs on real processes. Both scripts failed on the old build, and passed three times on the new.

A tester of this fix, a model, put 4,300 `GET`s between the `SET` and its close, and 20 of 20 later `SET`s were replaced. The write started before the gateway had read as far as the close. So if input is still unread after a pause, the writes that waited through it count as
abandoned. Input that is read ahead now remembers the pause too, and the remedies are kept until it has been parsed. `a_long_pipeline_that_waited_through_a_pause_hides_neither_its_close_nor_its_write` failed before, and the script now passes three times of three.

## Cost

Each `SET` and `ERASE` adds an entry to a table, which holds up to 524,288. In the same benchmark as above, with the fix for crowds, `SET`s of random keys ran at 48,100 to 54,000 a second, and before at 49,700 to 51,900.
Those of one key ran at 230,000 to 249,000, and before at 234,000 to 242,000. For about 100 ms after a pause, a write that really came after a remedy of its key may get `NOTAPPLIED`. A slowed pipeline of under 4,096 keys can have
another connection's overdue write refused.

## The limits that stay

In each case the write has had no answer. It is then concurrent with everything that follows, so the history is still linearizable, and Redis behaves alike. `SET ... IFEQ` is safe in all of them.

**A write that reaches the gateway after its remedy.** A proxy held it, it lay behind more than the gateway reads ahead, or the thread stalled for less than the 250 ms that count as a pause. Take two runs that differ only in when the caller sent it: before the
remedy, or after the remedy's reply. The gateway reads the same bytes at the same times in both, since the protocol carries no time of sending. In the second it must apply the write, so it does in the first.

**A remedy through another gateway, while the first lives.** The first gateway learns of the remedy only from the replicas. If it is cut off from them while the write arrives, it later sees the same record whether the remedy came before the write or after.
Only a time in the record could tell, and then an answer would rest on two machines' clocks. It can bound the wait, and does: a write has one timeout, unless it is part of a bulk load. A suspended machine whose clocks stood still is the same case.

**A write that the gateway holds, on a connection that is still open.** A plain `SET` does not end it within its timeout, or from a bulk load. Nor does any remedy for half a timeout, if it is behind a `SETTLE` or `ERASE` that had to wait. Nothing shows that its
caller has given up, and ordering all such writes made ordinary crowds and loads fail, as above. A caller that gives up so early must close its connection.

## The fourth fix

An independent tester of 0.3.0, a model, put an `MGET` of 2,100 keys before the `SET`, and a closed connection's older write replaced it. Each key of an `MGET` counted twice, so the pipeline passed for a bulk load, whose `SET`s left no mark.

That was the fourth route through the same table, so [one rule](../given-up-writes.md) replaced the table. The record now holds the time that the argument above ruled out. It was wrong that an answer would then rest on two clocks, since the time only ever refuses a write.
Of the three limits, the first stays, and `CLIENT KILL` ends such a write. The second holds only for a quarter of a timeout, and the third has lost its exception for writes behind a `SETTLE`.

The gateway's tests `cutoffs` and `a_closed_connections_write_replaces_nothing_that_another_gateway_has_saved_since` show it. The tester's script passes.
