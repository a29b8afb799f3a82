# A switch discards the votes of a write that was just saved

**Found by** an independent tester, a model. 0.4.0 has it too.

**How it showed.** Short `quorate put`s ran during `cluster apply`, with no fault, and all succeeded. A reader's `get` of one key then failed with "a write of the key is unfinished" until a writer connected.
So did its `changes` and `export`, while `status` said healthy. Nothing was lost.

## The cause

A, B and D vote for a write, and D is replaced before they have each other's receipts. Only the newcomer's merge from the old group can still count those three accepts.
But it took every accept of a member that stays for a copy, since that might be one of the new group's. The new group then had two accepts and a copy, which decide nothing.

The merge also ended as soon as 2f+1 old members were in the new epoch. So it could miss D by a millisecond, and nobody asks D afterwards.

## The fix

The newcomer can't tell which accepts are old, but their holder can. It notes its accepted tops at the switch, and shows a lookup for the old group all others as copies. The newcomer's own rule is gone.
A member that stays thus shows no more than it would if it had left, so the argument for those that leave covers it. A liar could always claim that a top is final.

After a restart, the ledger names the members of the group in which the last accept was made. If those are the old group's, all accepts are old.
Otherwise it has the lowest ballot that the member has accepted since the switch, and the accepts below that are old. That came later, and `a_member_that_stays_keeps_its_old_votes_if_it_accepts_and_then_restarts` was expected to fail until then.
It is written only during a switch, in a commit that has those accepts anyway. The ids themselves would be exact, but there may be 500,000 of them.

That also closed a gap which reading found. A member that stayed, accepted in the new group and was then swapped out no longer counted as staying, so its new accepts did mix with the old group's. No run has shown a wrong answer from that.

Before it copies an undecided write, the merge waits 350 ms for old members that are connected and vote, but have yet to enter the epoch.

| Option | Why not |
|---|---|
| Believe a member whose ledger names the old group | One more put after the switch overwrites that, and the tester's load had such puts |
| Raise the minimum ballot at the switch, and count accepts below it | It would preempt calls that are in flight |
| Exchange receipts before entering the epoch | Every key would pause for that, and a silent member would prolong it |
| Wait for a second, or for every old member | A liar could pause all moving keys for as long |

## Tests and cost

The four schedules `put-before-...` failed with the old accepts left out. They cover the plain case, a later put, a late map and a restart. The tester's script passed 24 replacements, eight of them with a member down.
`a_member_that_stays_shows_the_old_group_only_its_accepts_from_before_the_switch` guards the rule of safety. Two older tests keep their verdicts, and their scripted peer now answers as a member that stays does.

A lookup has one more byte. A member keeps an id and a fingerprint for each open top until the change ends. A liar or a slow member can hold up each of a switch's lookups that has an undecided write for 350 ms, where it could for 100.

## What stays open

The write still waits for a writer if a voter that leaves is later than that. So it does if one that stays reboots, or accepts a lower ballot and restarts, before the newcomer has merged.
So it does if the newcomer then loses its disk before the others have heard from it. Seed 2033 does that, and holds back every voter's pass meanwhile. So it did not help to have members look up their open tops as soon as the change had settled, and I took that out.
All these now need the writer to have gone as well, or the voters to have restarted, since members [ask it for its votes](new-map-discards-forwarded-votes.md).
Those are cases of [the lost vote](restart-forgets-what-is-final.md#what-stays-open), and `status` is as it was.
