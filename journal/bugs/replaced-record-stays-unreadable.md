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

If the peers had forgotten that batch, the member still agreed with no later write, since it bounded its top by the highest ballot in its segment. The summaries of the new format have each record's ballot to about a second, and the replica now reads that.
`a_write_that_was_replaced_long_ago_is_mended_while_a_member_is_down` shows it. The earlier test had exact bounds and no writer, so it failed only because two accepts of four decide nothing.

The key still waits if the later write came within that second, or the record is of an earlier release. That is a limit, by the argument above. A put ends it.
