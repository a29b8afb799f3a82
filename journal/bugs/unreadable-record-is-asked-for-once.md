# A replica asked each peer only once for an unreadable record

The simulator found it, in [the last sweep](../final-check-simulator.md): seeds 200043112 and 200063132 failed `Liveness`.

## How it showed

One member was dead. Another stored a write, and the record's block was damaged before the write had reached the two remaining members. The key then had no quorum for ever, although both of those got the very record a moment later.
No answer was wrong. It was not shown on real processes, where the damage must be found within that moment.

## Cause

The replica asked its peers at once, and noted that each lacked the record. It asked a peer again only in that peer's next incarnation. Repair did not help, since the index still has the record's fingerprint. With all members up, the
replica gave the record up and merged, which hid the fault. With one dead, too few had answered for that.

The simulator's operator used to reboot any damaged replica beside a dead member. [Narrowing that excuse](../simulator-excuses.md) exposed the bug.

## Fix

A peer is asked again a second after its last answer. Its earlier answer counts meanwhile, so a record that nobody has is given up as soon as before.

| Option | Why not |
|---|---|
| Ask again when the peer's feed lists the fingerprint | A follower that has the batch's receipt is never shown the batch's records |
| Forget the answers each second | With many damaged records, a quorum's answers might never stand together |

## Test

`peers_that_lacked_an_unreadable_record_are_asked_again` in `tests/hostile/damage.rs` fails without the fix. Both seeds pass with it.

## Cost

While a replica has records that no peer can give it, it fetches those keys from each peer again after each pause of a second. A replica with no unreadable record does nothing more.
