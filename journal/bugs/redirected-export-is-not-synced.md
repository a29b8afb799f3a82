# An export to standard output could succeed with its file cut short

**Found by** reading, in [a search for its kind](../bulk-commands-that-exit-with-0.md).

**The cause.** `quorate export - > FILE` never synced the file. A network share can report a full disk only then, and a power cut can lose what was not synced. An import would refuse the file, but perhaps only once the data was gone.

**The fix.** It syncs its output if that is a file, as `export FILE` and `changes` do.

**The test** is `an_export_that_is_redirected_to_a_file_fails_if_that_cannot_be_synced`, which failed before. It injects the error, and no network share was tried.
