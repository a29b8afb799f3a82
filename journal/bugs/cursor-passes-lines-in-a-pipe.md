# `changes` saved its cursor past lines that nobody had read

**Found by** a model that listed the manual's warnings.

**How it showed.** A pipe's reader died with lines still in the pipe. The next run did not print them.

**The cause.** A line counted as delivered once the kernel had taken it.

**The fix.** Before it saves a cursor, the command waits until its pipe is empty. It fails if the reader has gone first.

**What is left.** A reader can still lose a line that it has taken, and only an acknowledgement could show that. The library's stream leaves the cursor to its caller for that reason. A socket is not waited for.
An expiry gets no line since nothing is written then, and the key's last line has its deadline.

**The test** is `a_stream_saves_no_cursor_past_lines_that_its_reader_never_took`, with the mutant `cursor-passes-a-full-pipe`.
**The cost** is a pause at each cursor, of 5 ms or until the reader has caught up. With `--until-now`, the command exits only once its lines have been read.
