# A torn line swallowed the next run's first change

**Found by** two independent testers, both models.

**How it showed.** `quorate changes >> FILE` left half a line, after SIGTERM or on a full disk. The next run appended its first line to that half, and moved its cursor on. The key of that line was in no line that could be read.

**The cause.** The command handled no signal, and never looked at the end of its file.

**The fix.** A run cuts an unfinished line off its file before it writes. The cursor is saved only after whole lines are synced, so that line's key comes again.
It cuts only what begins like its own lines and is no whole object. Any other text gets a newline, and so does a file that it may not read or shorten.
SIGTERM and SIGINT wait for the line's end, since a pipe can't be cut. They wait at most five seconds, so that a stuck reader can't keep the command alive.

Only adding a newline was rejected, since a strict reader would stop at the broken line for good.

**The tests** are `a_resumed_stream_cuts_off_a_torn_line_and_nothing_else` and `a_stream_that_is_stopped_ends_its_line`. The cost is a lock for each line.

The testers' scripts for the first case showed it on 0.4.0, and then passed three times, as did their controls.
