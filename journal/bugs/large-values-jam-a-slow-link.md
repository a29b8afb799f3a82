# Large values jammed a client on a slow link

An independent tester of the library, a model, found three forms in 0.2.0, with ten replicas, 10 Mbit/s and one value of 1 MiB. In each, a timer repeated a transfer that was still moving.

| Call | What happened | Cause |
|---|---|---|
| A put | It ended as unknown, and every later get timed out | The put in doubt was sent anew every 5 s, and the votes for each earlier copy were ignored |
| An update | The same | Every replica offered the whole proposal for adoption every 2 s |
| A get | It never succeeded, though one copy takes 0.84 s | After a few milliseconds it asked all ten members for the record |

## Fix

- A batch of puts in doubt keeps its round while a quorum has answered it or still owes an answer. That is safe from waiting for ever only because the transport now
  [replaces a dead session](silent-session-is-never-dialled-again.md).
- A replica repeats an offer to the same session only after 4 s for each MiB, then 16 s, and then 64 s. Other writers get it after 2 s, as before. It can't ask whether the last offer has left, since
  a proxy hides that, and this way also spares 0.2.0's clients.
- With fewer offers, the adoption still never ended. Fetching the proposal from every member and sending it back took 17 s, and replicas forgot the promise after 10 s, which outbid the accept.
  A promise is now kept about a minute longer for each MiB of its key's open proposals. Keeping a promise is always safe.
- A client that had saved an instance went on to adopt it once more for each other member that had offered it. It now drops those offers.
- The transport tells the client when part of a reply has come. While a value on which f+1 members agree is arriving, one more holder is asked after 100 ms, or after a second once two copies are slow, until f+1 are arriving. A prepare
  had the same mistake, and shares the rule.

The first form waited a second for any arriving copy. An independent tester of this fix, a model, showed that one honest member on a slow link then failed updates that used to take 0.17 s.
One slow copy says nothing of the client's own link, so the long wait now needs two. `one_member_on_a_slow_link_does_not_hold_up_an_update` shows it.

Waiting for an arriving copy alone was rejected, since a liar can send its bytes slowly for ever. Offering only headers was rejected, since it needs a new message and would not help 0.2.0's clients.

## Tests and cost

`tests/hostile/slow_clients.rs` shows each form on a link of limited speed, in virtual time.

One slow or dripping member can add 100 ms to a call that asked it for a value, and two at once can add a second. A lone writer whose adoption of a large proposal failed gets its next try later.

## What stays

A put that outlasts its timeout is still sent once more, so the link is busy for twice its time. A get still fetches at least two copies, because it leaves its lookup before the first has come.
Replicas of 0.2.0 still repeat their offers every 2 s, which no client can stop.

A listing also gave up a member whose page, of up to 512 KiB, took longer than the timeout. Scans, backups and change streams now tell it of partial replies, at no cost, and `a_listing_waits_for_pages_that_are_arriving` shows it.
That fix was put off on the wrong guess that a liar's slow bytes would need a bound of their own. A pass already gives its last f members only eight times as long as the others took.

## An accept that outlasted its promise

An accept of a new proposal that took over 10 s to arrive was outbid on every try, whatever the update's timeout. The replicas had dropped the promise, which raises their floor over it. It took a value of 1 MiB, and under 100 kB/s to each member.

A prepare already says how long a turn it needs. After a lost accept, the client now asks for 64 microseconds for each byte of its value. A replica still gives a turn of at most 2 s, but remembers the promise for the time that was asked, or until the accept comes.
It does so for up to 67 s and 1,024 keys, also when it is crowded with other promises. Keeping every unused promise that long was rejected, since each crashed proposer leaves one. The wire is unchanged, and replicas of 0.2.0 forget as before.

`an_update_whose_accept_outlasts_its_promise_is_saved` failed before, and 1,500 new seeds of the simulator passed. The first try is still lost. If a client crashes after losing an accept of over 30 KB, it holds the key's line for 2 s, where it held it for a few hundred milliseconds.
