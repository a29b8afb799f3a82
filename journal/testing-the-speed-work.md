# Testing the speed work of 0.5.0

A tester, a model that wrote none of this code, read the changes to transactions, lists, the gateway's ring and hubs, cutoffs, the acceptor, repair, compaction and backups. It then recorded loads on the real programs while they failed.
**It found no lost write and no wrong answer.**

The runs used seven builds from f20634ec to 43a49a11, in the quick profile, on four cores of a machine whose load was 70 to 230. Each ran for one or two minutes, at f = 1 or f = 3, nearly always with f liars in each group.

## The runs

Servers and gateways were killed, paused, cut off, rebooted and slowed. Disks were emptied, set back, damaged and filled. Maps, data keys, credentials and quotas changed.

| Load | Check | Runs | Calls | Faults |
|---|---|---|---|---|
| The manual's payment, appends and reads in pipelines of up to 6,000, through three gateways and a reader's. Many had over 32 plain gets beside a few writes, so that their reads took no lock | One serial order agrees with real time and with each connection's order across keys. No write follows a failed one. 103 exports and restored backups lie in that order too | 9 | 442,000 succeeded, with 26,700 orders paid. 116,000 had an unknown outcome or lost their connection | 290 |
| Pushes, pops, trims, edits, copies, deadlines and scripts on lists, and edits of long strings and hashes, with a hot key in common | Each reply is Valkey's. After a failure the keys are as after a prefix of the pipeline. An export, a restored backup and the stream agree, as do 15,000 lines of `changes --appends` | 7 | 348,000. Of those, 103,000 ran on 0.4.1, whose processes were all killed under load and replaced | 210 |
| Blind writes, of which most keys got only one, while honest servers lost their disks in turn. Two runs overwrote values of 30 kB, to keep compaction busy | Each confirmed write is read back, and exported | 8 | 309,000 writes and 442,000 reads | 716, with 42 empty disks and 19 old ones |
| Every kind of request, through gateways and the library | Every promise that the load's checker knows | 5 | 48,000 succeeded | 223 |
| Every gateway is killed amid transactions. In two runs the intents held deltas, and half of the pipelines had 45 gets | With no writer alive, a reader's gets, stream and export have each confirmed write and no half of a transaction | 4 | 5,500 writes | 118, with 50 such kills |
| `backup --base` and `--follow`, beside values that keep coming back. They were killed, and rested past the grace, so that they compared with their indexes 16 times | Each of 16 restored points is the state after one of the writer's transactions | 2 | 3,200 transactions | 36 kills |

Ten more runs of earlier testers' loads found nothing. They cover list appends, intents, held messages, simulated power cuts, sweeps, drops beside moves, homes, thaws, flushes and the operator's tools.
Of 118 scripts that guard earlier bugs, 83 passed and none showed its fault. The other 35 could not set up, and prove nothing. Most need old programs, helpers or file systems that were not at hand. Four of the others were also tried on a build from before this work, and could not set up there either.

A client paces only when it is busy, so many runs added a stream of gets to each gateway. No thread ever fills a core on such a machine, so four runs used a build that was altered to move connections and keys between threads at every look.

The checkers rejected eight faults planted in a record, one planted in Valkey, and a cluster with three liars at f = 1.

## One cost

[Unlocked reads](../crates/quorate-engine/README.md#how-a-transaction-works) make every get wait at their transaction's intents. If all writers die, a reader's credential waits until one returns. The promises allow that, but it used to be rare.
Both builds ran at once, with no fault but the kills of every gateway. A get that times out also fails those behind it in its pipeline.

| | Before this work | After |
|---|---|---|
| A reader's gets that were refused | 0 of 6,783 | 2,624 of 3,782 |
| Runs of `changes --until-now` that did not end in 5 s | 1 of 32 | 10 of 10 |

## False alarms

- The list load found states that were no prefix of a pipeline. Those were 0.4.1's, which keeps no order across keys. It now gets one command at a time.
- An old rule of the payments' checker refused any command that is served behind an `UNKNOWN`. An ordered connection now resolves the write and serves later reads, as its manual says. The rule now covers only writes there.

## Not tried

Real power cuts, XFS and Btrfs, restores of a group's disks beside the new cursors, an index that fills its memory, and four or more groups under load. Most data lay in memory. Rates were a small part of a quiet machine's, so a race that needs full speed could have been missed.
