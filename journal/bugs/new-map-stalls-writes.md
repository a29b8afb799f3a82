# A new map stalled the writes in flight for 250 ms

**Found by** a developer, a model, in a trace of `bench/failures`.

**How it showed.** At each of a change's three maps, the attempts that were under way took 300 ms in place of 40, and the payments of their hot keys queued behind them.

**The cause.** A new map makes every call prepare again. It can't release its last promise if it has made a write, even one that has not left. Other releases go only to the members that have entered the epoch. So the call queued behind its own turn, which lapsed 250 ms later.

**The fix.** For a second after a new map, that turn lapses after 10 ms. A lapse keeps the promise, so a write that is still being checked is accepted unless a higher prepare has come meanwhile.

**Tests.** `just_after_a_new_map_a_writer_hardly_waits_for_its_own_turn`, and on a whole replica `a_member_lets_a_writer_pass_its_own_turn_only_just_after_a_new_map`.
