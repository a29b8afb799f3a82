# Repair in slices

## The problem

While a replica caught up, live gets' p99 rose 1.4 to 3 times, and in a change of the map up to 7 times. Nothing limited
repair. By the store's unit costs, a fetch of 256 records held a peer's loop for about 1 ms, and a get waits for the slowest
of seven peers. A follower that left keys to others also looked its whole page up again every 2 ms. And a peer could ask for
four fetches in every turn, for ever.

## Options

| Option | Verdict |
|---|---|
| Ask for 32 records at a time | Not built. It is 35,000 records a second from nine peers at a round trip of 8 ms, and a liar need not comply |
| A thread for repair | Not built. The simulator could not run it, and staging would still be on the loop |
| A fixed number of records a second | Not built. A copy would never end under writers faster than that |
| **Slices, under a share that grows with live writes** | Chosen |

The state machine has no clock inside a turn, so `effort.rs` prices each kind of work. A peer's order is filled over many
turns and answered once, so the size of a reply no longer decides the length of a stall. Only the side that gives has a share.
The side that takes does one slice a turn, and a longer one when clients are reading elsewhere.

## Bytes

A record travelled with its signer, signature and whole Merkle path, and each of nine peers listed it in 36 bytes. Records now
leave out what they share with the one before, as they do on disk, and a listing names a namespace once. That saves most when
writers' batches are large, as the benchmark's are. Records that were signed one by one still cost about 1.5 times their size,
by calculation.

## Figures

`bench/hour-away`, one run each, under 50,000 gets and 10,000 puts a second. The rows marked "unlimited" are from the earlier
docs. Other parts of the system changed between the rows too, so compare each p99 with its own "before".

| Return | Missed | Seconds | Get p99 ms: before, during | Put p99 ms | Bytes over the records' |
|---|---|---|---|---|---|
| Marker, unlimited | 1,000,000 | 11.1 | 4.3, 6.1 | 7.9, 11 | 1.46 |
| Marker, slices | 500,000 | 4.7 | 3.7, 1.15 | 6.5, 5.7 | 1.11 |
| The same, another machine | 1,000,000 | 15 | 2.3, 5.3 | 7.2, 10 | 1.07 |
| The same, with longer slices and shared commits | 700,000 | 8.2 | 1.24, 2.11 | 5.7, 6.4 | 1.09 |
| Marker, unlimited | 100,000 | 2.3 | 1.8, 3.9 | 6.5, 12 | 2.20 |
| Marker, slices, on a starved host | 100,000 | 2.9 | 21, 11 | 39, 22 | 1.62 |
| Reboot with three `false-feed` liars, unlimited | 1,000,000 | Never | 4.5, 5.2 | 8.4, 9.6 | 1.78 |
| The same, slices | 1,000,000 | 17.2 | 1.8, 3.5 | 6.5, 7.4 | 1.18 |
| Marker, as it is now | 100,000 | 2.2 | 28, 2.3 | 33, 6.9 | 1.61 |
| Reboot with three `forged-fetches` liars, as it is now | 400,000 | 5.4 | 6.0, 17 | 15, 23 | 1.22 |
| Empty disk, as it is now | 200,000 | 3.3 | 1.4, 4.2 | 6.3, 9.0 | 1.12 |

Small backlogs look dear because the replica also misses the live writes of the benchmark's own baseline run.

Peak memory less the index was 73 and 105 MiB for 100,000 missed writes, 101 for 500,000 and 700,000, and 102 and 109 for a million.

So the target for gets, 20%, is still missed. In the fourth row, reads that took a second round rose from 0.27% to 0.70%, which is
enough to move p99. Why they rose was not found.

## What went wrong

- **Small requests made a rebuild wait for round trips.** On an overloaded machine it ran at 18,000 records a second, on a fifth
  of a core. Requests now grow with the last round trip. A copy between groups goes by the shortest one, since its share makes
  every trip long, and it would talk itself into the largest replies.
- **Slices made small commits.** Each one started an fsync. In a grow, with ten newcomers on one disk, `/proc/diskstats` showed
  16,000 flushes in 3.2 s, with the disk 94% busy. Records from peers now wait 25 ms for company. That made it 10,000 flushes
  and 58%, and took live p99 (get, put) from 30 and 49 ms to 20 and 36, in runs whose "before" was 7 and 10, and 9 and 13.
- **The wait then exposed two reports.** A test that kills a replica once it says that it has caught up lost records. The count of
  repaired records rose when they were staged, and a feed's lag was zero until its first page was done. Both now wait for the disk.
- **Followers blamed each other for a slow disk.** The test of the memory bound showed it as records fetched twice. Time spent waiting
  for room no longer counts, and at most a third of the peers are distrusted at once.

## Changes of the map

`bench/live-change` used to give p99 over a whole run, of which the change was a seventh. It now measures the change alone, so its
figures are higher for the same system. It also gives the slowest operation, which is the longest that any key in use was paused.
The wallet mix at 60,000 operations a second, with three `mixed` liars, one run each:

| Change | Keys | Took, s | p99 ms before, and during: get | Put | Pause, ms |
|---|---|---|---|---|---|
| Grow, unlimited | 300,000 | 3.9 | 11, 97 | 20, 170 | 315 |
| Drain, unlimited | 300,000 | 5.0 | 34, 87 | 49, 101 | 440 |
| Replace, slices, another machine | 400,000 | 5.1 | 2.7, 5.8 | 7.9, 13 | 118 |
| Grow, slices | 300,000 | 13.5 | 1.3, 10 | 5.8, 24 | 181 |
| Grow, slices, on a starved host | 400,000 | 29.7 | 5.1, 45 | 13, 93 | 987 |
| Drain, slices, on a starved host | 400,000 | 13.4 | 44, 57 | 79, 106 | 688 |
| Grow, with shared commits | 250,000 | 7.4 | 9.0, 20 | 13, 36 | 215 |
| Replace, as it is now | 250,000 | 2.8 | 5.0, 5.3 | 9.0, 9.5 | 55 |
| Grow, as it is now | 250,000 | 3.7 | 8.4, 27 | 13, 52 | 209 |
| Drain, as it is now | 250,000 | 3.7 | 8.6, 22 | 14, 38 | 163 |

In the last grow, each second's p99 over all operations was 9 to 24 ms before, and then 41, 14, 13 and 63 ms. The first second starts ten
processes and the last has the switch, so in a change this short those two set p99. In the drain the seconds between were 25 ms, against 14
before. Twenty servers share one disk here, and a get that writes back waits for it.

The pause was guessed to be mostly the recall, which checked a second's proposals one signature at a time. It now checks them together, and
the grow's pause went from 215 to 209 ms, which is no change that one run can show. The pause has not been profiled.
