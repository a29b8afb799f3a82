# A search for headers displaced an earlier read

The simulator found it as a stall, in a run that drew a `turn_record_bytes` of 5,600. The default is 128 MiB. 0.4.0 has it.

A writer that traces its write sends a read and a search for headers together. A replica queues the read for the end of its turn, but serves the search at once and charges 16 KiB for it.
If that spent the turn's budget, the read was refused as overloaded, and the writer waited seconds to repeat it.

Searches now have a budget of their own, of the same size. The headers that they show still count against the common one. The test is `a_search_for_headers_takes_no_room_from_an_earlier_read`. It was not run again without the fix.

Queueing the search behind the read lost, since a writer would then get each member's top before the headers that explain it. The cost is that a turn may do twice as much work.
