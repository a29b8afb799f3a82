# The failures of a sweep of a million seeds

Each seed replays on commit `8f87537` with `quorate-lab sim --seeds N --trace`. The causes come from the traces, and from
a build with prints at the places that refuse, accuse and drop replies. A run reports only its first failure. None of the causes
found in these 21 seeds can give a wrong answer or lose a write.

| Check | Seeds | Fault of | State |
|---|---|---|---|
| `Unframed` | 10411659, 10491251, 10740848, 10910543 | The replica | Fixed |
| `Drained` | 10285039, 10482910, 10965856 | The check | Fixed |
| `Liveness`, merges | 10668378, 10756032 | The simulator | Fixed |
| `Liveness`, a get | 10880772 | The client | Fixed |
| `Liveness`, a get | 10014070 | The client | Fixed |
| `Liveness`, a get | 10244352 | The client, under a shrunk bound | Fixed |
| `Liveness`, "overloaded" | 10121386, 10210498, 10320394, 10640683, 10786163, 10869544, 10952202 | The client and the replica, under shrunk bounds | Fixed |
| `Liveness`, a deadline | 10824048, 10861736 | The client, under shrunk bounds | Fixed |

## A skipped credential framed an honest peer

A merging replica on a nearly full disk has no room for a writer's credential, and skips it. The peer next lists a ceiling
that this writer signed, which the replica then can't verify. `peer_reply` excused that while `Skipped::lacks_facts` was set.
But announcing a retry clears that flag, and the follower goes back for the credential only with its next pass. A ceiling that
came in between counted as a lie. In all four seeds the prints showed a skipped credential of the ceiling's signer, the flag
clear, and a retry owed.

The cost was a false count of lies in the replica's status. The pass is dropped for a second either way. The excuse now
lasts until the follower starts over, as it already did for records. `a_skipped_credential_frames_no_peer` scripts the case,
and fails without the fix. Its first draft did not: a peer sends the credential once more just ahead of the ceiling, so room must
come back between those two.

The first guess was that the pass had stopped being a merge, so that a ceiling was not asked for. The trace showed that it had not.

## Staged bytes that never reach zero

All three seeds have f = 3, and two liars with `incarnation-churn`, which reach about 2,800 incarnations. Honest replicas stage
each as a note, and go on committing to the end. The check wants a moment when the sum over all honest replicas is zero, and with
that many replicas under churn none comes. The sum at the end is 1,134 or 4,872 bytes. The traces show every honest replica committing
in the last second of the wait.

The first idea was to ask only that each replica commits what it had staged when the wait began. That would miss a count that leaks.
So the check still looks for the common moment first. Failing that, and only for staged bytes in a run with liars, each replica must
have been empty at a moment of its own, and the common moment must come once the liars are switched off. All three seeds pass so.

## A group that needs a salvage, which the operator never orders

In both seeds a new group has a member swapped during the switch, and another member's disk wiped. The replicas rightly report
`needs_salvage`. The simulated operator salvages only if at most 2f disks are harmed, and it counts three. The run should
then check safety alone, but `count_losses` decides that only when a standing changes.

The third "harmed" disk, s6 in 10668378 and s5 in 10756032, was only rebooted. The mark came from the operator's swap of a
living member: it called `may_forget` before placement had agreed, and a refused swap left the mark and changed no standing. The
traces now show those refusals, at 5.18 s for s6 and at 9.01 s for s5. A refused swap now takes its mark back, and in both seeds the
operator salvages the group and every check passes. The stale marks had also made the simulator gentler, since each used up one of
the f disks that it may harm.

## A liar keeps a read from timing out

In 10880772, s0 refuses one read as overloaded. A round asks such a member again only after its next timeout. The liar s3 answers
"absent", drops the session at the write-back, and reconnects, about 390 times. Each new write-back calls
`Round::followed_up`, which puts the timeout off. So s0 is never asked again, and the get fails after 45 s with three honest
replicas up. A follow-up no longer puts the timeout off while a refusal stands.

Shrunk bounds caused the refusal, but any one refusal would do. A follow-up should not put off the timeout while a refusal is
waiting for it.

## Two refusals count as a lasting overload

In 10014070, s0 is down. One member refuses a get's read at 15.1 s, and another refuses once at 16.2 s. The round's timeouts are a
second apart, and `blocked_since` is never cleared, so the second timeout ends the get as "no quorum". Each member had refused
only once. The failure says that nothing was applied, which is true.

The round now keeps that time for each member, and clears it once the member has answered. It fails when more than f members have each been
no help for a second. Clearing the one time whenever a timeout found no blockage would not have helped, since both timeouts found one.
`single_refusals_by_different_members_do_not_end_a_get` failed before.

## An old round keeps all the room for replies

In 10244352, `retained_reply_bytes` is 1. `shed_replies` keeps the oldest round's answers, so that some round can always
end. Here the oldest is a prepare in pursuit, which has three promises, one of them "forgotten", and whose fourth member is down.
It never ends. A later lookup's answers are dropped each time that they come, until its gets reach their deadline. With the
default of 128 MiB, stuck rounds would have to hold 64 MiB from one member.

The room is now leased. A round that has had none of its answers dropped for a second, plus twice the group's usual wait, goes to the back of the line.
A round whose answers are being dropped keeps its place, so it reaches the front. Two other orders were turned down on paper. Fewest timeouts first
starves a prepare that waits in a key's line. A lease that doubles soon outlasts the other operations' deadlines.
`a_round_that_can_not_end_gives_up_the_room_for_replies` failed before.

## Requests that wait for the disk are refused

In the seven "overloaded" seeds `cold_reads` is 1 or 2, where the default is 128, and `cold_bytes` is small enough for a session to
have one or two requests waiting. Most of the refusals come from `Cold::add` in five seeds, and nearly half in 10869544 and
10952202. The refused requests are mostly prepares, and in 10320394 a probe. Refusals that last a second end the operation.

Two faults kept the queue full in the calm:

- **A client bid against itself.** Each member's oldest proposal was adopted under that member's name, for the sake of its reserve. Members
  mostly have the same oldest proposal, so one client ran up to 3f+1 proposers on one instance. They took all of its session's room,
  and its own operations were refused.
- **Requests for one record each waited for it anew.** One simulated key in sixteen never comes into the cache, so each request
  for it held a place at the disk for its own 100 ms. With one place, that serves ten requests a second. In 10320394 a prepare waited 0.8 s, and was
  then outbid or had lost its turn at the other members. Its proposer prepared again at the back of the queue, so the load fed itself.

A client's adoptions of one instance now take turns. One whose accept fails goes to the back, so a liar that offers first with a full
reserve delays the honest members' offers by one try. Requests for one record now share one place and one wait. That also helps at
the default bounds, where a crowd on one cold key could take all 128 places.

Any change moves a seed's draws, so the nine seeds passing proves nothing. The fixes were measured on a build that forced `cold_reads` to 1,
a small `cold_bytes`, room for one proposal and twelve abandoned bursts, and made half of the keys never come. Each run stopped after 110 s, between
seeds 750 and 1,000.

| Fix | Seeds in which an update failed | Seeds in which a get failed |
|---|---|---|
| Neither | 5 | 6 |
| Adoptions take turns | 1 | 5 |
| One wait for each record | 0 | 7 |
| Both | 0 | 6 |

The gets that still fail there are a real overload, with no backlog behind it. The run's last reads ask for many keys at once, of a disk
that gives ten records a second, and those that are refused for a second end as not applied.

Counting the 100 ms from a request's arrival would bound the queue's delay too. It was turned down on paper: under a real
overload every request would then block the loop on the disk. `offered-by-all` and `requests_for_one_record_share_one_wait` failed before, and
`liar-offers-first` checks the turns.

## Updates refused as "unfinished" for 45 s

In both seeds the namespace has room for one proposal, and the adoption that would free it never ends. `namespace_prepares` plays no part.

In 10824048, two of seven members are dead, and four clients each run about five adoptions of one instance. `session_prepares` is 2,
so each replica lets a different eight of them into the key's line. Nearly every turn goes to a ballot that lacks a quorum, and lasts 0.6 s. Over 45 s
the clients sent 34,000 prepares and 24 accepts. This is the client bidding against itself, as above.

In 10861736, the update's own prepare has two promises, and the third member refuses it for lack of room. As the oldest round it keeps all the room for
replies, so the promises to the adoptions that would make room are dropped. This is the fault of 10244352.

## A liar's offers that cost nothing

This one is from a later sweep, on `c038202`. In seed 30589673 a liar offered two finished instances of one key in turn. Each offer ended the adoption of the other and began a prepare,
and each prepare drew more offers. The pause that an offer earns is in proportion to its size, and under that seed's bounds it rounded to zero. The default bounds give about half a millisecond.
An offer now costs at least 100 µs. The seed passes, and there is no separate test.

## The nine seeds that were left

The sweep on `c038202` failed 61 of 1.1 million seeds, all in `Liveness`. [Rotations](sweep-rotations.md) and [transactions](sweep-transactions.md) have their causes. A sweep of 1.1 million new seeds on
`f8c9825` failed seven: 60412757, 60506053, 60611989, 60797218 and 60982779, and with `--rotate` 70035655 and 70088377. Seeds 30365659 and 30742701 of the first sweep look the same.

All seven have hosts of a small capacity and a `turn_record_bytes` of 5,600 or 11,200, where the default is 128 MiB. Six are gets with a `session_reply_bytes` of 1. Each is refused as overloaded for
a second and ends as not applied, which is true.

They were traced much later. Eight still fail on release 0.2.0, and 30365659 on `c038202`. In each, a read is refused on every try by members that answer the client's other requests.
Two fixes had been made for that shape since, [for members that answer between refusals](bugs/get-gives-up-on-members-that-answer.md) and [for the end of a burst](bugs/get-at-the-end-of-a-burst-fails.md).
New code draws other runs, so those two were added to the old sources, and the traces were compared line by line.

| Seeds | With both fixes |
|---|---|
| 60412757, 60506053, 60797218, 60982779, 30365659, 70035655 and 70088377 | The run is the same up to the line where the get failed. The get goes on, and the seed passes |
| 60611989 | It passes. The run parts earlier, at a call of the storm that had been refused in the same way, so this says less |
| 30742701 | The run is the same up to that line, and the get then never ends. That was [another bug](bugs/get-forgets-the-record-it-asked-for.md), and with its fix the seed passes |

## A failing seed hid an escaped mutant

In a run of the mutants on `c038202`, two were "caught" by seed 1543, which failed on the unbroken source too. The control runs only the first 500 seeds. Run again after that seed's fix, `offer-outlives-session` escaped
8,000 seeds. Its directed schedule no longer catches it, so it now has a direct test. The last figures combine that first run with a second of the 45 that seeds had caught.
