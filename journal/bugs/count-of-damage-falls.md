# A replica's count of damaged records could fall

**Found by** an independent tester, a model, in a recorded load with bad sectors. Release 0.4.1 has the same code.

**How it showed.** A replica of a development build panicked with `attempt to subtract with overflow`, just after it had mended a record. A release build would log a huge count, and its metric would look like a counter that was reset.

**The cause.** Only sweeps counted unreadable tops, and the status added those that no sweep had seen yet. If one was mended before the next sweep, the sum fell again, and the log subtracts each sum from the next.

**The fix.** The status and the sweep count through one function, so a top that either has seen stays counted.

**The test.** `the_count_of_damage_keeps_a_top_that_was_mended_between_two_sweeps` fails without the fix.
