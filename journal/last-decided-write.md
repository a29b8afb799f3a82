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
