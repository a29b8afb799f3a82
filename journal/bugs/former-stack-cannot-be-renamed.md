# A list that had been a stack could not be renamed or copied

**Found by** an independent tester, a model, before any release had it. `RENAME` and `COPY` of a list of 40 elements ran until the timeout at each try.

**The cause** was [the joining of short runs](stack-fills-its-head.md). It can take all runs into the head, so that the list names no slot. The plan then took the slot for one that it had newly chosen, found an anchor that named only the old key, and gave the slot up. The next run began the same way.

**The fix.** Whether the slot is new is decided before the runs are gathered. Not gathering for a new owner lost, as a special case. The only other step that empties a list's pages detaches a copy, which does need a new slot.

**The test** is `a_list_that_was_a_stack_can_be_renamed_and_copied`. The fix costs nothing.
