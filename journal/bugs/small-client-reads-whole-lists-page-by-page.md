# A client with a small `max_in_flight` read whole lists a page at a time

**Found by** CI, on a machine whose host was slow to wake its cores. No answer was wrong.

**How it showed.** `a_stream_gives_more_lists_than_it_has_room_for` failed in three of four runs, with 5 to 36 of its 200 lists missing after a minute. The code before the speed work failed too. The process used under one core, and mostly waited.

**The cause.** [A call gets a 64th of its client's operations for pages](small-client-reads-no-long-list.md), which is one if the client allows 64. That leaves room for 31 other calls. But only one call at a time fetches much of a whole list, so the stream made one round trip for each page.

**The fix.** That one call may have half of the room for pages. Nothing changes with the defaults, which already give each call the most.

**The test** is unchanged. It took 49 s on the same machine, where its one passing run had taken 156.

**The cost.** With a small `max_in_flight`, commands on long lists have half of the room while a whole list is being read.
