# A rotation that a restore has undone

This describes releases up to 0.3.0. [Eras](eras.md) have since replaced decrees, carries and checkpoints.

## Problem

Copy every data directory, rotate, and restore the copies. A gateway that kept running, or the owner's next command, offered
the completed decree again. The replicas took it, and every record was void: all keys read as absent, and `backup` succeeded with
none. Restoring in the middle of a rotation was as bad. The command resumed from the place in its own file, skipped the keys
that the restore had taken back, and then voided them. Three tests on real processes showed all this before the fix.

The simulator missed it because it never rolls back more disks than the threat model allows, and then a merge brings the carried records back.
The protocol promises nothing past that point. But restoring everything is what an operator does after a disaster, and the data was intact.

The cause was that two statements about the disks, "every key was carried" and "the keys up to here were carried", were kept where a restore
does not reach them.

## Options

These were weighed on paper.

| Option | Why not |
|---|---|
| A replica refuses a completion if it never saw the rotation begin | A lagging replica looks the same, and a copy taken during the rotation saw it begin |
| Decide from the records: fail if f+1 members show an old one, and call the key absent on 2f+1 plain absences | A thief's or an unsaved record on one honest member, with f silent, looks the same as a saved one. That key would be blocked for good |
| The owner saves a signed marker record in each slot after the carry | Merges and map changes would carry it for free. But a liar can keep it and show it after the restore, and a write-back then spreads it |
| The decree names the incarnations that saw the carry | It can't be replayed. But one reboot of each member erases it, so the members would still have to remember and pass it on |
| One unsigned flag for each namespace | After one group is restored, a change of the map moves its slots to a group whose flag is set |
| An unsigned generation for each slot, believed from f+1 | Chosen |

## What was built

The *checkpoint* is both the evidence for voiding and the rotation's place. The owner's file of progress is gone,
so there was no second mechanism to validate. Tickets bind a report to a stretch in which the replica was not restored. They include
the epoch, or slots could move from a restored group to one whose tickets still hold.

Repair is the same loop as a first carry, under the same decree. That needed two more things. The owner's client derives the data keys of all generations,
since a share holds only two. And decrees now keep the members that earlier rotations dropped while there is room, since after a restore across two
rotations their records must still verify.

A store from the first release has a decree and no checkpoint. A new store always writes the two together, so at start-up a bare decree is taken at its
word, unless the disk is damaged.

## What is left, and why

Only f+1 honest members are sure to have the checkpoint when a rotation completes. The rest copy it within a second. If one of those f+1 loses its disk first, and f liars deny,
then "f honest members affirm and the liars deny" can't be told from "f liars affirm after a restore". Keys with no old record at an honest member
still read as absent. For the others we chose the side that loses no data: the call fails or waits, and the owner's repair keeps the record.

## Evidence

Six new mutants, and the old one that never voids, are each caught by a directed schedule. One shows that the tickets are needed: without them, a
restore between the last carry and the report breaks linearizability.

Four random seeds then failed with this error in clusters that were never restored. All four had the hostile namespace, and in the one that we traced the
simulator's owner had taken that namespace's checkpoints for its own. That was the simulator's fault. But the trace also showed that one liar with a thief's record could fail an absent key wherever 2f+1 lacked
the checkpoint. Clients other than the owner now need f+1 members to show an old record. The owner does not, or one silent liar could block its repair.

After that, 25,000 rotating seeds gave no wrong answer, and none met this error. Nine failed on liveness. Two were the simulator's owner holding a map whose servers had all left,
which is mended. The other seven were not traced to checkpoints: six concerned pursuits of forgotten proposals, and one a client that repeated a prepare without pause.

The cost of a report each second was not measured.

## The owner believed one liar

That exception for the owner was wrong. Seed 20056422 of 100,000 (on `8f87537`) wiped two disks just after a rotation, so 2f+1 members had no checkpoint. The liar showed a
record that the thief had signed after the rotation was complete. No honest member held it, and the owner's client carried it, so an update read the thief's value.

| Option | Why, or why not |
|---|---|
| The owner waits a while for the other members | It makes the case rarer. A slow honest member brings it back |
| Only `rotate` may act on f members' word | The thief's value still returns, when the operator follows the error's advice |
| **Nobody acts on fewer than f+1** | Chosen: a fault may cost time, and never a right answer |

The cost is the one that the exception was meant to avoid. After a restore, a key whose unsaved old record is on f members or fewer can't be repaired while too many others are silent, until
those answer or are replaced. The schedule `forged-after-a-rotation` fails under the old rule and passes under the new, as do that seed and 3,000 rotating ones.

The first form of the fix counted members that showed *any* void record. The independent check put a saved record under the forgery, and the owner carried the forgery over it
(`forged-over-a-saved-record`). Only members that show this record or a higher void one count now. Demanding f+1 of exactly one record would stall the repair of a key with concurrent puts, even with no fault.

## The owner now has to say which it is

Two cases were left, both only while 2f+1 members have no checkpoint. An honest member may have stored the thief's record before it heard of the rotation, or may hold an unsaved record above it.
Either way, it and f liars make f+1. The schedules `thief-reaches-a-laggard` and `forged-under-a-put` play both with no restore, and in each the owner's update read the thief's value. They use f = 2,
since at f = 1 the member that lost its disk has to merge from the witness too.

No rule over the replicas' answers can fix this. After a restore, f honest members may lack a saved record and f liars may hide it, so one honest holder and f others is all that a saved record is sure to show.
Carrying is right in that world and wrong in the other, and the answers are the same.

| Option | Why, or why not |
|---|---|
| Demand 2f+1 holders | A saved record that f liars hide could never be repaired |
| Complete a rotation only when every member has the checkpoint | One silent liar would stop every rotation |
| `rotate` refuses whenever 2f+1 do not show the checkpoint | One liar and one slow member would put a dangerous question to the owner for nothing |
| **No client acts on a void record. `rotate` asks when it meets one** | Chosen. The operator knows whether disks were restored, and a true answer is never wrong inside the threat model |

`--disks-restored` sets a flag in the owner's client, and `--disks-not-restored` reports every slot as carried. The simulator's owner answers truthfully. The last report of a rotation also waits
half a second for the last f members, so the question needs a member that was out of reach just then.

## A carry that outlived a restore

The manual used to tell the operator to stop `rotate` before a restore. A restore opens the old generation again, so a new client's put is saved there. The owner then reconnected and sent the carried records that
it had in flight, which outrank every old record. On real processes that undid 83 of 10,000 puts. The root is that "2f+1 closed replicas did not exceed this value" was taken to hold for ever.

| Option | Why, or why not |
|---|---|
| A replica refuses a carried record below its own old one | An unsaved old record looks the same, so f silent liars would stop the key |
| A replica accepts only ballots that it has promised | It covers the accept, and not the store that follows |
| Compare incarnation numbers | A restore takes the numbers back too, so they can repeat |
| Prepare again whenever a session opens | A liar that keeps reconnecting would stop the rotation |
| **Send the record only in sessions that are older than its prepare, and prepare again if those are too few** | Chosen. No session outlives a restore, and a liar only shuts itself out |

`restored-under-an-accept` and `restored-under-a-store` fail without the rule.

It covers what a client carries for others. An application's own update that is in flight for the whole of a restore is still sent again, on a base that may be gone. So is a carried record that a liar kept.
Both are past the threat model, which promises nothing once all of a group's disks go back.
