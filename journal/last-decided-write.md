# Keeping the last decided write

## The problem

A member keeps one write of each key. Once an undecided write has replaced a chosen one, the member can't show the chosen one, and so can't agree that the undecided one be passed over.
Six known issues were put down to that. The proposal was to keep proof of the last decided write beside an undecided top, at no cost to a put that meets no fault.

## What each issue needs

| Issue | Would it help? | What was done |
|---|---|---|
| An unreadable top under an unfinished write | Yes, but the unfinished write's trail is already such a proof | [Fixed by the trail](bugs/unreadable-top-hides-its-child.md) |
| A member that stays forgets its old votes | No. The write is still the top, and what is lost is the group in which it was accepted | [Fixed by one ballot in the ledger](bugs/switch-discards-votes.md) |
| A voter or its heir loses its disk before its vote is known | No. The saved write is the undecided top itself, and 2f accepts are left, as after a client that died | It takes [a third round](bugs/restart-forgets-what-is-final.md#what-stays-open) |
| An update lost its race just before a move | No. It needs the headers of all its rivals, which only the old owners had | Open |
| An expired thief's unprepared write | Yes. The holder could show what lay below it. The trail is the thief's own word, and proves nothing | Open, until `revoke` |
| Void writes after an old restore, and a record that an old rotation voided | Only for writes made from now on. Those disks were written by releases that kept nothing | Open |

So the mechanism would end one issue that nothing cheaper does, and that one needs a thief, a member that is down, and an owner who has not revoked.

## What it would cost

The store is a log, so the replaced record is still on the disk, and keeping it takes no write, hash or signature. But it is not free.

- **One earlier write is not enough.** A member often replaces a top that it does not yet know to be final, as on any busy key. That top may be the chosen one, and a thief may then send any number more. So it must keep every write since its last final one, or refuse a key's second unprepared write. The first is unbounded, and the second stalls a member that missed two prepares.
- **Every overwrite would pin a record** until its successor is final. The index would keep a second place for each open top, compaction would have to move records that are no longer current, and a start would have to find them again. Today an overwrite frees its record at once, with one change of the index.
- **A new way to agree.** A member would agree with a candidate below its top, if the client has found that top's signer ended. That changes the test on which every get, write and merge rests.

It was not built or modelled, and these costs were not measured. The table decided it.

## Other known issues that were read for a fix

Two more were fixed: [a put behind a faster clock](bugs/put-waits-for-a-faster-clock.md), and [a clock behind a restored copy](bugs/one-copys-horizon-hides-absent-keys.md). With all of these, 3,000 seeds from 83000000 passed, and 1,000 from 83100000 with `--eras`. The ideas below stayed on paper.

| Issue | Idea | Why it was left |
|---|---|---|
| Lost before a move | The client asks the old owners for headers too. Headers prove themselves, so anyone may give them | It is the most promising, but needs requests to a group that no longer votes. Sending headers with each fetched write would search an unindexed queue for every copied key |
| A made-up ceiling, or a dead write, stalls a merge from everyone | Take an unproven ceiling that is near the clock | The liar picks a higher one, or falls silent, which stalls that merge just as well |
| Full queues | Room beyond the limit for a prepare that is older than one inside | It makes the wait rarer, and does not end it. That takes recalling the youngest turn, and so an index of turns by ballot |
| Endless scripts | Ever longer trials, each length on its own thread | A crowd of honest slow scripts would run much of its work twice, on heaps outside the budget |
| A flipped bit in a note | Correct one bit by the checksum | Both checksums derive from one CRC of the notes, so other damage would pass for one bit about twice in a million times, for notes of 1 kB |
