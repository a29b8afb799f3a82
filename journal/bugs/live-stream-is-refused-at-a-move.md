# A live stream was refused as too old when a group was added

**Found by** an independent tester, a model. It gave an error but no gap.

**How it showed.** One of two groups had been idle for over a grace. When a third was added, a stream that was up to date ended with "the cursor is older than the servers' grace".

**The cause.** An idle group's watermark stands still, and so does its cursor. The new group took the lowest cursor of its slots, and compared that with the highest of their horizons.

**A partial fix.** Slots keep their own cursors until the group's reaches them, and each horizon is compared with those of its own slots.

The tester's script then passed, but a live stream still failed in 6 of 12 runs of a test. Once the new group has joined its slots, the busy group's horizon holds for the idle one's too, with no new grace. A stream survives only if its cursor has moved by then.
Servers would have to wait out a grace before they widen a horizon to other slots.

**A second attempt, which was withdrawn.** Joined slots took each other's ripe horizon at once only as far as the watermark at their first endorsement, and the rest waited for a grace. 500 seeds passed.
The test then got no error in 28 of 33 runs, most of them on crowded cores. Of the five others, the two that were timed failed 10 and 12 s after the change began, with a grace of 20 s. So the first guess, that slow runs had simply outlasted the grace, was wrong.
The likely cause is that the idle slots' watermark rises during the switch, before the join. The bound would then have to be what each part had claimed a grace ago, which a join forgets. That was not tried.

**The fix** keeps the idle group's cursor moving. A ceiling is signed for a whole namespace, so the stream relays a busy group's to each server whose own is over five seconds lower (`changes/ceilings.rs`).
A replica takes one only if its writer could bring it itself. The stream picks a valid one that f+1 servers have reached, and none whose clock is ahead of its own.

| Option that lost | Why |
|---|---|
| Never widening a ripe horizon at a join | Head starts would last a day and not seconds. A restore forgets them, so that would trade an error for a risk to data |
| Trusting that later writes have ballots near the present time | A writer with a slow clock would leave a gap |
| Having writers send their ceilings to all groups | Every short command would connect to every server |

**The cost** is one small commit every five seconds on each idle server, while a stream runs and another group is written.

**Short streams.** The idle group's cursor follows about fifteen seconds later. A run of `--until-now` that ended sooner saved the old one, and a move before its next run refused that.
A stream now says that it has caught up only once no group's cursor is an hour behind, or half of the grace that the horizons imply. It gives changes meanwhile, and waits at most 30 s, since servers may refuse the ceiling of a writer that has expired.
Waiting for any lag lost: each run on a small namespace would take fifteen seconds. This way at most one run for each hour of writes does.

A second tester, a model, found that a group which was under five seconds behind never followed once writes had stopped. So a ceiling that is five seconds old is now relayed in full, also by a stream that is about to end, and the wait has no least lag.
`a_quiet_namespaces_cursor_holds_at_a_move_though_one_group_was_written_last` failed before that.

**The tests** are `a_relayed_ceiling_counts_only_if_its_writer_could_bring_it`, and `a_fresh_cursor_holds_once_an_idle_groups_slots_join_a_busy_ones`, which was an expected failure.
So was `a_short_streams_cursor_holds_once_an_idle_groups_slots_move`.
