# Gathering writers into one commit

## Problem

A commit cost each replica about 0.7 ms whatever it held, which was most of the cost at ordinary load. The first guess was that commits could be made leaner. A C program that wrote 16 KiB and synced it, on virtual ext4 with no journal, shows how little there is to gain:

| Way | CPU, µs | Sleeps |
|---|---|---|
| **`pwrite` over zeros, and `fdatasync`** | 217 | 2.6 |
| The same, with a commit's four `stat` calls | 213 | 2.7 |
| `RWF_DSYNC` | 193 | 2.7 |
| `O_DIRECT` and `RWF_DSYNC` | 181 | 2.8 |
| Into space that was only allocated | 214 | 2.8 |
| Appending | 246 | 2.8 |

Each sleep is a request to the disk: the data, the inode for its new time, and the flush. No call avoids the second on this file system. In a profile of the disk's thread, the sync took 61%, the write 8%, the hand-offs 10%, the checks for lost files 7% and the marker 3%.
The rest of the 0.7 ms is the loop's: two wake-ups, a signature, a check, and a packet for each writer. So commits had to become fewer.

## Options

| Rule | Why not, or why |
|---|---|
| A least time between commits, as before (1 ms, or 3 after six batches) | Two clients that each sign every 16 ms share nothing unless it is 16 ms too. That would spend the whole budget for latency a second time |
| Wait for every session that wrote lately | Two writers that are out of step would each wait in vain |
| Predict each session's next batch | It needs a table of sessions, and says nothing of a crowd that writes once each |
| **Count the writers that have lately come within 4 ms of each other, and wait for that many** | Chosen. It keeps a few numbers |

Busy clients sign on [one timetable](pacing.md), so their batches arrive together, and the commit begins with the last of them. A lone writer is a count of one, and never waits.
One caller that takes turns between two gateways looks like two writers, and would wait in vain. Each such wait doubles the evidence that the next needs, so under 0.3% of its calls wait.

A lookup is held for a commit only if that is due within its patience, so gathering adds nothing to a get.

## Result

Each pair ran at once on four crowded cores, at f = 1, with paced gateways. The other side had `commit_interval_us = 0`.

| Load | The replicas' µs a call, without | With |
|---|---|---|
| Wallet mix, 6,000 a second, two gateways | 105, 102 | 98, 90 |
| The same at 5,000, eight gateways | 125, 117 | 113, 110 |
| 150 payments a second, four gateways | 2,983 | 3,063 |

The cores were full, so batches were late and often shared a commit by themselves. That understates what gathering saves on a server with cores to spare, and hides its delay.
