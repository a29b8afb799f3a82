# Writers missed a second full disk, and gets then failed

**Found by** the fault test `reads_go_on_with_most_disks_full_and_after_a_reboot`, in one of seven runs of CI. Eight at a time on four cores, it failed 8 of 64 runs.

**How it showed.** Two disks of four were full, and a get was refused with `DiskFull`.

**The cause.** A client refuses a growing write before it signs, once more than f members have said that they are full. A member said so only ahead of a promise, and a call signs as soon as it has 2f+1 promises.
If a full member was the last to answer, the client knew of only one, and signed. Only the two members with room stored those writes, so gets had to repeat each on a full member, out of its [overdraft](spent-overdraft-stops-reads-and-merges.md).

A log of every draw showed it. Nearly all runs that passed repeated 13 writes or fewer. In those that failed, both members had refused one burst for a second, and the client then signed another. The overdraft ended at 24 writes.
Each new client runs the same race. Beside two full disks, 11 of 60 runs of `quorate put` signed their write, and 6 ended as unknown. With the fix, all 60 were refused as not applied.

**The fix.**

- A member also says that it is full when it refuses a write for lack of room, and when it greets a writer.
- If some members have said so, and those that have yet to greet the client could make them more than f, a call waits for them. It uses the wait that a stale shortage already had, which is 40 ms and a few round trips. Liars alone can't cause it, since each counts once.

| Option or guess | Why not |
|---|---|
| The [wait for compaction](garbage-takes-a-neighbours-room.md) was suspected | It needs several namespaces, and the test has one |
| A larger overdraft, as in [the first fix](burst-spends-a-lone-overdraft.md) of this failure | Only the quarter for deletes is left, and it would leave the cause |
| Sign only once 2f+1 members have answered that they have room | A liar that claims to be full would delay every write |

No safety rule changes: the client only refuses earlier, on the word of more than f members as before.

**Tests.** `a_writer_that_two_full_members_have_refused_signs_no_more` and `a_new_writer_waits_to_hear_whether_a_second_member_is_full` failed before, on a virtual clock. The fault test is unchanged, and passed 160 of 160 runs under the same load.
The 22 tests of space on real processes then passed 20 times each.

**The cost.** Greeting a writer takes one look at the store's space. While a member is short of room and f others neither greet the client nor fail to connect, each write has that wait.

**What is left.** A client that was connected before the disks filled can still sign one burst. If such bursts pass the overdraft, that is K34.
