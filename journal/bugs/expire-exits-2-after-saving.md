# The expire command exited with 2 after it had saved

An independent tester of earlier leads, a model, found it. With a full standard output, `quorate expire` set the deadline and exited with 2, which says that nothing was written.

It returned before the guard that `put`, `del` and `cas` have. All four now share it, and exit with 4. The test is `the_expire_command_never_says_that_a_saved_deadline_was_not_written`. The fix costs nothing.
