# One pop from each of a dozen long lists was refused at every try

**Found by** an independent tester, a model, in 0.4.0 too. A script popped and decoded one element of each of 12 lists of 10 MB. That needs 12 pages, but it passed the limit of 64 MiB.

**The cause.** After any fetch of a call, a read at the end of any list passed for a walk through it. It then read ahead by seven times all that the call held, and those pages counted toward the limit.

**The fix.** A list reads ahead only by what has been read of that list. Pages that no command has needed yet don't count toward the limit, and may take a quarter of it besides.
The first half alone lost: a walk can still read eight times what it needs, so a dozen walks of 1 MB each could pass the limit.

**The test** is `reading_ahead_in_some_lists_leaves_room_for_the_pages_of_others`, which failed before the fix.

**The cost.** A call may hold 80 MiB of pages, and a walk of over 16 MiB takes up to three more fetches.
