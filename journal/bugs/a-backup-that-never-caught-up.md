# A backup that never caught up

**How it showed.** With two billion keys on 48 groups, at 40,000 writes a second, `backup --follow` added no step, and each try was twice as large as the last. Another start copied a whole group as changes, and filled its disk.

**The cause.** A step that missed its hold dropped its copy. A first floor was taken at once, even if a lagging member beside f liars left it at zero.

**The fix.** The next try goes on with the same rounds, and a first mark waits for up to 35 s. [The entry on speed](../speed-of-backups.md#steps-on-many-groups) has the figures, and what remains.

**The tests.** `an_increment_that_has_missed_its_hold_goes_on_with_its_copy` and `a_first_mark_waits_for_a_member_that_lags_beside_a_liar`.
