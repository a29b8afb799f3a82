# An unreadable top under an unfinished write blocked its key

**Found by** the simulator, in seed 10080736 of [a larger sweep](../stalled-seeds.md#a-larger-sweep).

**How it showed.** A could not read a saved write, B had missed it, C had replaced it with an unfinished write, and D was down. Every call on the key waited for D, although a writer was connected.

**Cause.** A knows the ballot of an unreadable top only to about a second, and C's write came within that. So A agreed with neither C's write nor absence, and C did not agree with A's.

**Fix.** C's write names its parent in its trail, and a writer's ballot is above its parent's. If no candidate is current, a writer's call lowers the bounds of the tops that a shown write names as its ancestors, and judges that write again.

A false trail could put a write over a later one. So the write needs the signature of a writer whose credential has not ended, and the bound must be of the same era. Such a writer could have signed a higher ballot anyway.
The members' horizons count as before, so nothing gets in below a completed era.

| Option that lost | Why |
|---|---|
| Keep exact ballots in the index or the summaries | Bytes for every key, on every write's path |
| Have C keep the write that it replaced | See [the last decided write](../last-decided-write.md) |

**What stays.** A trail names four ancestors, so the key still waits if C has had more writes than that within the second, none of which A or B got. So it does if the writer's credential has ended since.

**Tests.** `an_unreadable_top_under_an_unfinished_write_blocks_no_key` was expected to fail. `a_trail_outranks_a_bound_only_on_the_word_of_a_writer_that_may_still_write` guards the rule, with the mutant `ended-writers-trail-counts`.

**Cost.** Nothing while any candidate is current.
