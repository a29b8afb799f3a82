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

## What recovery waits for

Recovery after the `storm` stage of `tests/promises/run` took 5.9 s in one run, and 22 and 29 s in the next two. Those runs kept no logs.
The report now names what recovery waited for, and the stage's command ran three more times, on release builds. Other work took up
to four fifths of the 32 cores, and varied from second to second.

**It waits for a rotation, and for nothing else.** In all three the map had settled before the faults ended, and every honest replica was
voting when it was first asked after the rotation. With seed 1, `rotate` is drawn about 5, 22, 45 and 87 s into the 90. The first draw begins a
rotation, which takes most of the storm. So the last draw is a race: it resumes that rotation, or begins another.

| Run | The first rotation | The last draw | Left when the faults ended | Recovery |
|---|---|---|---|---|
| 1 | Ended 1.6 s after the last draw | Resumed it | Nothing | 0.0 s |
| 2 | Took 118 s | Was not reached | 33% | 34.5 s |
| 3 | Ended 2.8 s before the last draw | Began another | 98.5%, of 202,807 keys | 60.6 s |

Runs 1 and 3 differ by 4.4 s in that race, and by a minute in recovery. So **a faster run can recover later**, and the figure does not
compare commits. The runs of 22 and 29 s had an idle machine, and the second had the highest rate yet. They fit run 3, which is an inference.
The heavier run that took 47.9 s was not repeated. An earlier run of that command was seen to wait for its rotation.

**The rotation is slow by design, and not stuck.** In runs 2 and 3 its position never stood still for 0.8 s once the faults had ended. It
[keeps 32 carries in flight](bulk-speed.md#making-a-rotation-yield) for each group, and more only while queues are under about 3 ms. The surge's
8,192 operations keep them far longer. In run 2's recovery it had 33 to 68 in flight, and a second's mean time for one was 13 to 72 ms. Its rate
is the first over the second: 490 to 4,500 keys a second in a group. In run 1, when faults stalled the surge, one group reached 10,000.

To test that, one whole rotation ran beside the same surge, with no fault, under three windows. Each is one run, on the same shared machine.

```sh
quorate-lab chaos --groups 3 --gateways 3 --surge 4 --only rotate --gap 2000 --duration 3
```

| Spare carries | Recovery | The surge's operations a second | Its median get by library |
|---|---|---|---|
| 32 | 89.5 s | 91,000 | 38 ms |
| One for each 0.5 ms of queue, from 32 to 256 | 37.4 s | 72,000 | 49 ms |
| 256 | 26.7 s | 72,000 | 51 ms |

The surge seems to lose what the rotation gains, though other work differed between the runs. But 89.5 s is close to the 90 allowed, so on a busy machine a storm that loses the race can fail for
this alone. The middle row gives a rotation about 2,000 keys a second in each group, and changes nothing while carries queue for under 16 ms.
It costs live traffic more on a group that can't carry that many. It was chosen all the same: a rotation is what locks out a thief, and
live traffic should not be able to put that off without bound.

Wrong guesses were a merge, a change of the map, and a timeout. Liars have a small part. In run 2, group 0 listed 18,727 ids that had no record,
of 78,202, and each cost a round. A listing must keep such an id [unless 2f+1 finished lists lack it](listing.md#dropping-false-ids-without-reading-them).
The command's count leaves them out. The faultless run with 32 had none.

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
  recur. The status is now reported. [SIGHUP is the likely cause](bugs/paused-replica-dies-silently.md).
