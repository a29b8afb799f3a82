# The client's driver for ballots

## The problem

`register::{Get, Proposer}` decide one key, and know nothing of sessions, batches, clocks or plaintexts. The client had to run them at a hundred thousand calls a second, keep its flow control and its bounds on what liars cost,
and give transactions a way to hold a key's turn while they wait for others.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| The fast path | Give every column's answer to a `Get` or `Proposer`, or settle agreed keys in the column | The column. An answer with its bounds is over 200 B, and a key has ten. A write still has a proposer, which `agreed` starts at its offer, so there is one path from there on. Only this one was built |
| What a write's function sees | Typed versions and intents, or opaque bytes | Bytes, with the parent and the ballot. The simulator, the owner's register and transactions then share one operation, and `client/` imports nothing from `transactions/` |
| Deciding an absent key | Have callers supply a tombstone, or write a nameless placeholder | The placeholder. An offer gives only an id, and a tombstone needs the name. It carries the horizon, so a watch of the key still holds |
| A function whose earlier result may still take effect | Run it again and report which run counted, or first shut that result out | Shut it out, by an identity write. Functions such as `SPOP` are not deterministic, and every caller assumed that the last run counts. If the parent is unchanged the same plaintext is sent again, with no extra round |
| A liar's horizon beside an absent key | Wait for more members, or ignore the answer | Ignore an "absent" until f+1 members have shown its horizon. Waiting would have needed code in the column, the get and the proposer |
| When an offer forces a write | When a member repeats it, or when f+1 make it | f+1. The first let one liar cause five writes a second, which a ported test forbade |

A member's promise must not be counted in a column while its call may hand it back. So the first word that a member says about one key moves that member's answer from the column to the call.

## What went wrong

- **An absorbed put settled nothing.** The design said so, but the manual promises that any saved write ends earlier unknown ones. A write that was signed before the put, above the absorbing write, could still land. A queued prepare is now shown a bound that
  covers the member's promises too. Requiring that the certificate's own voters had shown lower tops is also sound, but liars that vote and stay silent would then have ended all absorption. The first version absorbed nothing: the bound had the highest step, and `next_step` overflowed.
- **A saved write could need a writer.** Forwarded votes replaced commit marks, and replicas ask for them after a second. A command exits sooner. With one member down and liars that hid from passes, its write stayed undecided, and a reader waited. The lab's tests found that.
  A client that falls idle now leaves its votes behind, and replicas check them only if receipts are late. That costs a lone write 1.4 kB for each member. A client that is killed under load can still leave such a key.
- **5,000 separate puts collapsed.** Between 2,700 and 4,900 failed, where the virtual clock had shown 12 ms for 1,000. A replica needs about half a second to serve such a crowd once, so the write of whoever had the turn waited behind it. The turn lapsed, and everyone asked again.
  The session that has the turn now passes the crowd, waiters lengthen the turn, and a queued put's watch begins unasked, which saves a message from each client to each member.
- **A crowd's increments timed out in a moving queue.** A waiter learns that its queue moves from the answer to a reminder. That waited for at least four of its usual round trips, which the crowd had stretched past the timeout.
- **Merged puts could come back after a settle.** A preempted blind write was sent again although the put whose value it held had already been answered as unknown. This was found by reading.

## Costs

These are single runs on a busy machine, with three liars.

| Case | Result | Target |
|---|---|---|
| 5,000 separate clients put one key | 1.13 s | 1 s |
| They increment it | 6.64 s, with no error | 30 s |
| A put's CPU in the client | 22 µs, where 0.3.0 took 9 | |

A profile of the client under puts has `memmove` at 14%, the curve at about 9%, the allocator at 7% and SHA-256 at 3%. Nothing else is above 4%. The copies were not traced, and may be moves of calls and futures, which are large.

## Tuning

With callers traced, no line of the client's profile under puts was above 2.3%, but for the kernel. The copies were moves of writes and certificates, and the rest looked like cache misses on each call's state.

| Change | Gain |
|---|---|
| A proposer shares its write in an `Arc`, and a certificate is boxed where it is made | Not measured alone. The machine was too busy to show a few percent |
| An idle client leaves no votes behind for a batch that every member has accepted | In the trial of 20,000 operations a second with no liar, requests fell from 7.02 to 6.49 for each, and bytes from 9,414 to 8,628 |
| A client that names its `provider` takes values from there | A test shows where they come from. The bytes between providers were not measured |
| Keeping a derived AES key for many records | Not built. It narrows the nonce, and a large store's gets would seldom find their key kept |

## Left as it is

- An update that lost to later ones just before its slots moved ends as unknown, since headers don't move. Release 0.3.0 ran it again.
- Once keys are dropped, a write of an absent key that an era's horizon passes will end as unknown. Today a horizon's clock is zero, which shows that nothing was dropped.
- Operations that arrive while a key's call waits in a queue don't join it. That would halve their latency on a hot key, and is safe unless the call can be absorbed.
- Clients round discard times to a day whatever the replicas' grace is.
