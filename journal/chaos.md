# Liars and chaos

## Problem

The simulator runs the state machines, and not the sockets, the store, the marker file, the gateway or the operator's
commands. Those need faults too, and a judge that knows only what clients sent and got.

All figures here are from test builds, on a 32-core machine whose load average was 40 to 100.

## Design

**A liar wraps a real replica.** A separate fake would need its own store, feed and merge to be believed, and would
drift from the real one. The wrapper only edits replies, and has no I/O, so the simulator runs it too. Only the wrapper
was built. At 12,000 operations a second, three `stale` liars used 135 to 138 clock ticks of CPU each, and the honest
replicas 124 to 132. With `slow` it was 125 to 132 against 117 to 124.

**`stale` asks its replica for a record just before it is overwritten.** Keeping every first record that passes would
fill any bound during a preload, with keys that are never written again. This way only overwritten keys take room.

**Partitions come from a relay**, which needs no privilege. It can't tell who dialled, since that is inside TLS. So it
cuts a share of one replica's connections, and never a chosen pair.

**Keys are used for 0.7 s, then left.** On a fixed set of keys, the next put hides a lost one.

## What it found

| Fault | How it showed | Fix |
|---|---|---|
| A follower waited for ever for one withheld reply | Found by reading, then by a test: a rebooted replica still waited 60 s later, though three stonewallers had stopped after 8 s | It asks again after 1 s, doubling to 2 minutes |
| A live server could not be replaced among f silent liars | `chaos --attack silent --only replace`: the newcomer asked its future group, where only 2f answer | A lone newcomer asks the present group. With several newcomers the two quorums may share no honest member, so they still ask the future one |
| A server exited if a commit was the first to meet damage | A flipped bit in a RocksDB table | It salvages in process, as it does after a read. No directed test covers this |
| One hiccup left a client reading from slow liars | Against three 50 ms liars, the median get took 52 to 71 ms | See below |
| A flood of large writes is copied into every replica's send buffer at once | 400 puts of 1 MiB at f = 1 took the client to 1.3 GB, and once its next put missed a 5 s deadline | Open. `max_bytes_in_flight` bounds it, times the group's size |

It found no wrong answer and no lost write. The last runs were three seeds of 90 s at f = 3, three at f = 1 with a fault
every 250 ms, and one at f = 2. Together they checked 203,197 operations, and each recovered within a second.

### Slow liars

A replica that is passed over is never timed again, and its mark fades by only a sixteenth a second. A directed test
showed it: after one pause, an honest replica was left out in favour of a 300 ms liar. The client now times the replicas
that it passes over, when its first choice is uneven.

That was first taken for the whole cause, and was not: alone it left the median at 52 to 54 ms. The median fell only
with a separate change, which hedges by the first answers' time. With that change, three alternating runs gave medians
of 2.4, 3.0 and 52 ms without the new timing, and 3.2, 2.3 and 11 ms with it. The 99th percentile was still 60 ms or
more in two of the three.

Scoring dissents as a share of reads, and not as a count, was tried and dropped. Its gain against slow liars was within
the noise, and clients heard twice as many stale answers, about 17,000 against 8,000.

## Does it have teeth?

Two rules were broken on purpose, at f = 1.

| Broken rule | Result |
|---|---|
| A read writes back what it returns | Missed by two runs of 30 s. On loopback a write reaches all replicas at almost the same time. So `lag` was added, which delays each connection differently. Then two of four runs of 20 to 30 s caught it |
| A replica with an old disk merges before it votes | Missed by two runs of 30 s, which each had only one rollback. The directed test in `recovery.rs` catches it at once |

So chaos is much weaker than the simulator at the protocol's rules. Its worth is in the parts around them.

## False alarms

- "A counter is higher than its increments allow." After a stall, the histories were read one by one while the clients
  still ran. The same files passed once the clients had stopped. They are now killed first.
- Deleting a store's format file keeps the server from starting. That is meant: it won't salvage a directory that may
  not be its own. Chaos no longer deletes that file.
- In one early run a paused replica ended with nothing in its log. Its exit status was not recorded, and it did not
  recur. The status is now reported.
