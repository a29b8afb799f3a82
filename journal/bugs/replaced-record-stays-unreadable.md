# A replaced record stays unreadable while f members are down

The simulator found it, in [the last sweep](../final-check-simulator.md). [The design](../mending-blocks.md#when-nobody-has-the-record) had accepted it, but the list of bugs lacked it. It was open up to 0.3.0, and the last section says what is left.

## How it shows

A bad sector hits a record on one member while f others are down, and the remaining members hold a different record of that key, such as the next update. The key has no quorum until a member comes back or is replaced. Other keys work, and no answer is wrong.
A later record ends the wait only if the store's bounds prove it higher, as they can for a put and can't for an update.
In a namespace whose owner has signed rival decrees, the replica may also refuse the peers' record for its signer.

## Why it stayed

The damaged member has lost the record's version, so it can't tell that its peers' record is higher. The same answers come when its record was saved, on itself, a liar and a member that is down, and the others hold an older one. Taking their record would then
lose a write. The key has f+1 faulty members, which is past what the store promises to serve through.

| Option | Why not |
|---|---|
| Give the record up after 2f answers | The merge that follows needs 2f+1 peers, so one key's damage would stop the whole group |
| Keep each record's version in its segment's summary | It would mend most cases, but it is a new format, and ends no loss |

The operator can replace a dead member. While the map changes, 2f answers are enough.

## Since ballots

A member takes a missed batch from its peers as an ordinary accept, which needs no read of the damaged top. A put needs none either. `a_replaced_write_that_is_unreadable_is_mended_while_a_member_is_down` in `tests/hostile/damage.rs` now passes.
If the peers have forgotten that batch, gets of the key may still have to wait for a put or for the member that is down, by the argument above.
`known_issue_a_replaced_write_stays_unreadable_while_a_member_is_down` shows that the top then stays unreadable.
