# `TIME` was later than its own reply

**Found by** the recorded load of every command, while a model brought that into the project. 0.5.0 had it too.

**How it showed.** With right clocks, `TIME` was 75 ms ahead once on 0.5.0. With stops of 12 ms, 3 of 29,000 calls were 9 to 10 ms ahead.

**Cause.** A reading took its steady instant and then the wall clock. A pause between the two was in the reading, and was added again as time that had passed since. Scripts' times never go back, so later callers got it too.

**The fix.** The clock is read between two instants, and again if those are over 0.1 ms apart. To swap the two reads would have lost the pause instead, and made `TIME` earlier than its call.

**Test.** `a_clock_is_read_again_if_its_thread_has_paused` tests the new function, so it has no earlier form to fail on. The stage `any-command` checks each `TIME`.

**Cost.** One more read of the steady clock for each reading.
