# A get gave up on members that were answering

The simulator found it, in a seed where replicas gave each session one value at a time. A get was the last of a dozen in line. At each retry two members gave their fingerprints, and then refused
the request for the record as overloaded. The round looked at its members only at timeouts, saw two refusals each time, and failed as unavailable after two of its 45 seconds, when the line had emptied.

An answer now resets the time for which its member has been an obstacle. A round whose members only refuse still fails early. The fix costs nothing.

Seed 531 of `--rotate` showed it, and runs in `rotations_lock_out_the_thief_and_lose_nothing`. It has no directed test.
