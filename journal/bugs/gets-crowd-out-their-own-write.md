# Gets of an undecided key crowded out the write that would decide it

The simulator found it before the new core was released, in two seeds that used up their steps at f = 3.

**How it showed.** A writer had promises from nine of ten members, again and again, and never proposed.

**Cause.** A client bounds the replies that it keeps of each member, and the oldest rounds keep theirs. Replicas offered the key, each offer began a get, and such a get can't end before the write does. The write was always younger than some get, so it lost its promises as they came.
Both seeds had shrunk that bound from 128 MiB to under 1 kB. The first guesses, that the seeds were merely slow and then that a signature did not count, were wrong.

**Fix.** A get that asks for a write goes to the back of the line for good. `a_get_leaves_its_room_to_the_write_that_decides_its_key` failed before. It costs nothing.

**A third seed was only slow.** Its 20 servers spent 92% of their messages on asking each other for news, and half of that was for facts. A replica now says when it has a new fact, and a voter asks unprompted only every 4 s instead of four times a second.
