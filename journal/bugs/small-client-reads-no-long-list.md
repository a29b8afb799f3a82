# A client with a small `max_in_flight` could read no long list

**Found by** a model, in its test of [another fix](waiting-lists-starve-a-stream.md).

**How it showed.** With `max_in_flight = 64`, a change stream gave none of 200 lists of 200 kB in a minute.

**Cause.** A call got up to 512 pages at once, whatever its client allowed. So the client refused it as overloaded at every try.

**Fix.** A call takes at most a 64th of its client's operations for pages. That changes nothing with the defaults.

**Test.** `a_stream_gives_more_lists_than_it_has_room_for` failed before the fix.

**Cost.** A client with a small `max_in_flight` takes more rounds to read a list.
