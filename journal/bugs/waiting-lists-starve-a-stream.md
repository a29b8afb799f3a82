# Lists that waited for a stalled group starved a stream of a healthy one

**Found by** an independent tester, a model, in [the fix for intents](stalled-group-starves-a-stream.md).

**How it showed.** Beside 300 changed lists with pages in a stalled group, 52 of 53 large values of the healthy group had not come after 10 to 35 s.

**Cause.** A list that waited for its pages still took a place among the gets, and one large value shrinks those to a few.

**Fix.** Only gets count there now. That count had also bounded the heads in memory, so those have their own bound of a window's bytes. Past it, only the key's id is kept, and it is got again once no head waits.

Another tester, a model, showed that this let busy lists starve a backlog, since some head then always waited. So a new head now goes behind the ids that wait. `a_stream_gives_more_lists_than_it_has_room_for` failed before that, and still lacked 12 lists afterwards. The lock for fetching a whole list was unfair, so it is now a fair one.

**Test.** `lists_that_wait_for_a_stalled_groups_pages_hold_up_no_large_value` failed before the fix.

**Cost.** Up to a window more of memory for each group, and a second get of each head past the bound.
