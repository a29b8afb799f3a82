# A live stream was refused as too old when a group was added

**Found by** an independent tester, a model. No release had it.

**How it showed.** One of two groups had been idle for over a grace. When a third was added, a stream that was up to date ended with "the cursor is older than the servers' grace".

**The cause.** An idle group's watermark stands still, and so does its cursor. The new group took the lowest cursor of its slots, and compared that with the highest of their horizons.

**The fix.** Slots keep their own cursors until the group's reaches them, and each horizon is compared with those of its own slots.

**The test** is `a_stream_goes_on_when_an_idle_groups_slots_join_a_busy_ones`.
