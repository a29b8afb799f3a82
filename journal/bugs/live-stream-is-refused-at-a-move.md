# A live stream was refused as too old when a group was added

**Found by** an independent tester, a model. It is still open, and gives an error but no gap.

**How it showed.** One of two groups had been idle for over a grace. When a third was added, a stream that was up to date ended with "the cursor is older than the servers' grace".

**The cause.** An idle group's watermark stands still, and so does its cursor. The new group took the lowest cursor of its slots, and compared that with the highest of their horizons.

**A partial fix.** Slots keep their own cursors until the group's reaches them, and each horizon is compared with those of its own slots.

The tester's script then passed, but a live stream still failed in 6 of 12 runs of a test. Once the new group has joined its slots, the busy group's horizon holds for the idle one's too, with no new grace. A stream survives only if its cursor has moved by then.
Servers would have to wait out a grace before they widen a horizon to other slots.

**A second attempt, which was withdrawn.** Joined slots took each other's ripe horizon at once only as far as the watermark at their first endorsement, and the rest waited for a grace. 500 seeds passed.
The test then got no error in 28 of 33 runs, most of them on crowded cores. Of the five others, the two that were timed failed 10 and 12 s after the change began, with a grace of 20 s. So the first guess, that slow runs had simply outlasted the grace, was wrong.
The likely cause is that the idle slots' watermark rises during the switch, before the join. The bound would then have to be what each part had claimed a grace ago, which a join forgets. That was not tried.

**The test** is `known_issue_a_fresh_cursor_is_refused_once_an_idle_groups_slots_join_a_busy_ones`.
