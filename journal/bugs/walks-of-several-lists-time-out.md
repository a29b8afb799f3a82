# A script that walked ten lists timed out

**Found by** an independent tester, a model, in unreleased code. With a round trip of 20 ms, a script read every fifth entry of ten lists of 1,000. It had taken 0.87 s, and now failed at every try.

**The cause.** [An earlier fix](read-ahead-uses-up-the-page-limit.md) made each list read ahead from nothing. So each took several fetches, and the script runs again after every fetch.

**The fix.** A call counts the pages that it read ahead and then needed. Its first read of another list reads ahead by that much, and the count starts again. Pops of many lists need no such pages, so they still read nothing ahead. The tester's script takes about 1 s on a busy machine.

**Options that lost,** on paper. Judging by all that the call holds was the earlier bug. A count that never starts again wastes more with each list, until no room is left for reading ahead.

**The test** is `a_walk_of_many_lists_takes_one_fetch_for_each_after_the_first`, which failed before the fix.

**The cost.** A single read that follows a walk of another list fetches about as much as that walk did. Those pages don't count toward the call's limit.
