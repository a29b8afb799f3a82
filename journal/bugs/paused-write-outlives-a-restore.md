# A paused client's write replaced writes that were saved after a restore

**Found by** a reader, a model, who put back the strict form of a test. It was first excused, since the copies had no mark.

**How it showed.** One gateway was paused while it incremented 24 keys. All disks were restored from unmarked copies, and a second gateway saved a `SET` of each key. Once the first went on, 11 keys had lost theirs. No server lied.

## The trace

One of six new runs failed, again on 11 keys. One member's log had these ballots, in this order. Times are seconds of the same minute.

| Writer | Writes | Ballot | Written at about |
|---|---|---|---|
| Second gateway | 24 settles and 24 sets | 40.000 to 40.080 | 40.0 |
| First gateway | 11 in one batch | 40.398 | 40.0 |
| First gateway | Its next ballot | 41.685 | 40.0 |

So the first gateway's ballots were 1.65 s ahead of the clock, and it took that batch's at 38.75, as it was paused.

**The cause.** Each restart puts a busy client's ballots past the ceiling, up to two seconds further ahead. A member that restarts refuses all that it may have promised, since that lies under its ceiling. But the copy's ceiling was 40.000.
The gateway sent its batch again in its new sessions, and the members took it with no promise. The design had assumed that a later write has a later ballot, which fails if a restore takes less time than a client's lead. A fast clock gives such a lead too.

Marked copies are not affected, since the restore's era outranks the batch. A build that logged each such replacement never met the failure in 47 more runs. So the log of the failed run is the evidence, and a pass of that test proves little.

## The fix

A client notes how far its ballots had got when it saw a member's present incarnation, and sends that member no batch with a lower one. It counts those writes as preempted there. That is what an honest member says after an ordinary reboot, so a power cut leaves no more outcomes unknown than before.
It compares nonces too, since a restore makes numbers repeat. For a member that it had not heard from, it compares with the incarnation that the peers had named.

The rule only withholds messages and adds refusals, both of which a liar can do. A liar that keeps changing its incarnation shuts out only itself.

| Option | Why it lost |
|---|---|
| Withhold once f+1 members have changed | The first member to reconnect gets the write, and the next writer builds on it |
| Prepare every call again when any member changes | One liar could stop all writes |
| Withhold from every new session | A lost connection would cost a round of recovery |
| A rebooted member refuses ballots up to a minute ahead | Each reboot would put the ballots a minute further ahead, and the next restore would meet that lead |

**What is left.** A liar that holds such a write can still show it to a group that nobody has marked. That is [K11](erased-era-outranks-later-writes.md#copies-that-nobody-marked).

**Tests.** `hostile/paused_writers.rs` has the case in virtual time, and two of its tests fail without the fix. The mutants are `write-outlives-its-promises` and `unheard-member-takes-an-old-write`.
`updates_that_were_in_flight_at_repeated_unmarked_restores_replace_no_later_write` is the strict test on real processes.

**Cost.** A batch is withheld whole. So after a reboot, a member may have to fetch up to four seconds of batches that contain a kept promise's write. If their quorum needs that member, their writes prepare again.
