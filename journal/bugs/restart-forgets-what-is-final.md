# A restart forgets which writes are final

**Found by** an independent tester and by the second reader of the fault tests, both models, on the core of ballots before its release.

**How it showed.** One member missed a put that succeeded. If the whole group lost power just afterwards, a reader's get of that key waited until a writer connected.
So did repair, if one voter restarted and another lost its disk. A reader may wait only after a write that did not finish.

## Two causes

1. A write's new state waited for its namespace's next commit. In an idle namespace that was the watermark's, ten seconds later.
2. A merge turns accepts into copies, and a merge from everyone wanted all n accepts. Three accepts of four decided nothing.

The second has a reason. A member can't tell its intact disk from an old copy. B accepts W, loses its disk, merges without W, and promises a rival. A then accepts W, and B returns on the old disk.
A, B and a liar now hold W, although it never had a quorum that the rival's prepare would have met.

## The fix

An idle replica now commits new states at once, and a busy one within 50 ms of its last commit.

Votes already deal with the old disk. Each names the incarnations that its member knows, and a certificate may have no vote that knew a later incarnation of another's member. Above, A knew B's second.
So an accept is as good as a vote if the disk remembers its incarnations. `once_chosen` in `rules/pass.rs` applies that test to a lookup's answers, from voters and others alike.

| Where the evidence could be kept | Why, or why not |
|---|---|
| The writer's certificate, on disk | A third round, a second fsync and 2f+1 signatures for each batch |
| A reader that believes 2f+1 copies | The history above loses the rival's update |
| The incarnations with each accept | Exact, but a field in the log, the marks and the acceptor's table |
| The incarnations on the disk at a start | A peer that reboots first has already raised them |
| **The incarnations at the namespace's latest accept, in its ledger** | Chosen. Every earlier accept was still held then. They can be too high only if a writer came afterwards, and a writer is offered the key |

A suspect ledger shows none, since its final tops pass for accepts. Nor does one whose accept was staged when a merge began. Each holder's numbers are tried as the latest, so a liar's spoil nothing.

## What stays open

If a voter loses its disk or stays down before f+1 others have its receipt, 2f accepts are left. That is just what a client leaves when it dies after reaching 2f members, so no rule can call the write chosen.
The client's forwarded votes close the gap after a second, unless their keepers restart too. Only a third round would close it altogether.

The member that missed the write could accept it late, if it has seen no ceiling since. That holds for ten seconds after its return, and never after a reboot, so it was not built.

## Tests and cost

- `a_reader_needs_no_writer_after_a_power_cut_that_closely_follows_a_put` is the tester's case, and was expected to fail.
- `a_write_that_was_just_saved_becomes_final_whichever_members_lose_power` tries all 16 mixes of reboots and restarts.
- `a_saved_write_needs_no_writer_to_spread_after_a_restart_and_a_lost_disk` covers the first cause. A wrong guess was that the reader's test would pass as it was. Its write was the namespace's first, so one voter had dropped a receipt. It is now the test of what stays open.
- `mutants/finals.toml` breaks each rule.
- [The model](../../experiments/ballots) has the rule, and passed a million histories at f = 1 and 200,000 at f = 2, with 388,000 merges from everyone. Only a script catches the two mutations of the test of incarnations. They survived 300,000 random histories, so the rule rests mainly on the argument for votes.

A ledger and a lookup's reply with an accepted top grow by 8 B a member. A lone write in an idle namespace costs each member another fsync, after its call has returned.

The extra commits shifted the random delays in the test of catching up, and one case went from 1.84 to 1.94 times the writes' bytes, past its limit of 1.9. Answers now leave out a ballot or fingerprint that repeats the one before, which gives 1.49 to 1.63.

## A second attempt

The test of what stays open showed more than it had to. Its second voter had half a second to learn that the write was final, and did not, because it had missed the receipts.
That happens whenever a write is accepted before a session opens, or before its namespace does. The write then stayed open until its writer forwarded the votes, or for 10 s.

A listing shows exactly those writes. So a voter now looks a key up if a listing names its own accepted top, and that is still open a period later. The wait keeps a liar's listings from causing a lookup of every write.
The old test passes, as the second case of `a_saved_write_needs_no_writer_to_spread_after_a_restart_and_a_lost_disk`. The cost is at most two lookups for each write that is open as a session begins.

The test of what stays open now takes the voter's disk at once, before any receipt has left it. Two more designs were tried on paper for that case.

| Design | Why not |
|---|---|
| Call a write chosen once all n members hold it, if each one that copies it first voids its promises | A rival's promises would all be void, so this may be sound. But voters would have to copy undecided writes, and one whose watermark has passed the write may not. It does nothing while a member is down or a liar is silent, and it is a new way to decide, which no model has checked |
| Have members exchange receipts before they vote | That is the third round again, on every write |

So it stays a wait for any writer, and loses nothing.
