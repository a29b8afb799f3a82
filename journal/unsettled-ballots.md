# Unsettled ballots

## The problem

One member shows an undecided write whose signer's credential has ended. If clients believe it, [a liar can plant writes](bugs/expired-writer-plants-through-a-liar.md). If they don't, [an honest member's write blocks its key](bugs/expired-writers-write-blocks-its-key.md).
Release 0.4.0 always believed it. The first fix believed it for a minute, which is too long for a healthy group and too short for one with a fault.

## The rule

A member's ballots are *unsettled* while they are under its ceiling and it has not seen 2f+1 watermarks pass them. Its ledger and its bounds have two more numbers (`formats/unsettled.rs`).
One is the time from which those ballots date. The other is its ceiling when it last heard of a revocation.

A member *backs* a write if it holds it, or has unsettled ballots from before the signer's end. A client or a merge believes an ended signer's undecided write only if f+1 members back it.

**No honest write blocks a key.** Its writer had 2f+1 promises, each given before that member ended its sessions. So f+1 of the members that are honest and up promised it. If they all back it, it is believed.
Otherwise one of them has seen 2f+1 watermarks pass it. Then f+1 members that are honest and up have such a watermark, and the holder agrees with their top by the usual rule of reach.
Each member compares the expiry with its own clock, which also ended the sessions, so a wrong clock does not break this.

**Nothing is planted later.** One of f+1 backers is honest. So planting ends once every honest member has seen the watermarks pass the ceiling that it had at the end.

| Detail | Why |
|---|---|
| It takes 2f+1 watermarks, and not the member's own | One watermark lets no client pass over the write |
| The numbers are on disk | Otherwise each restart would either block the key or open the door again |
| A member keeps one sample of its ceiling | A list would grow while watermarks stand still. The time can be two lags of the watermark late, about 25 s |
| A merge takes over what f+1 peers show | A newcomer or an empty disk stands in for a member that promised |
| A disk of an earlier release backs everything until its ceiling is passed | It kept no account, and a record of 0.3.0 had no promises |
| Repair still votes for an expired signer only in the first minute | A member that returns after hours is unsettled, and its vote would make a liar's write last |
| A merge waits for a write that lacks backers, and does not count it as an orphan | A liar may hide that the write was saved |

## What lost

These were weighed on paper.

| Option | Why it lost |
|---|---|
| Pass over two lone writes once all members have answered | We had thought that neither can have been saved. The lower one can: both holders and a liar accepted it, and one holder then took the higher |
| Have 2f+1 members certify their ceilings after the end, and void what is above | Voiding a top does not let a get pass over it, since it may hide a saved write. What is below must still be believed until the watermarks pass. The rule above does that with no certificate, and a liar's ceiling plays no part |
| Compare the ballot's time with the expiry | Ballots follow the fastest clock, and a revocation has no time |
| Refuse a write that f+1 watermarks have passed | With f liars among them, the holder would agree with nothing |
| Undo the first fix | A liar could plant at any time again |

## The cost

Bounds and ledgers are 37 B longer. A namespace that falls idle makes one more commit.

The time in which a liar can plant is no longer capped at a minute. It is zero in an idle namespace and under half a minute in a busy one, but lasts while a member is down and a liar holds the watermarks back, and until a member that was away has caught up.
A credential whose sessions alone were ended had no such time, and now has it too, for the ballots under the ceilings of that moment.

A liar with an ended credential can make a merge that needs its agreement wait, where it used to plant a write. Its silence does the same.

## Not covered

The argument assumes that the members which promised, or saw the watermarks pass, keep their disks and their group. A merge takes over the word of f+1 peers, which a liar can withhold, and a newcomer needs a pass to get a watermark.
A key can then wait for a silent member as before. No test shows that. The simulator ends a thief's sessions, but has no credential that expires.
