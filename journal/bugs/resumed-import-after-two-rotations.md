# A resumed import put back a deleted key after two rotations

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** An import was killed, one of its keys was deleted, and the data key was rotated twice. Run again, the import exited with 0 and put the key back.

**Cause.** The import puts a key that it may have begun if its version shows no put since the checkpoint. A carried version keeps a trace of the last put for only one rotation. After two, a key that was
put and deleted looks like one that was never written, and `Version::has_no_put_since` took it for that.

**The fix.** That function is false unless the generations are the same or adjacent. The import then stops with 2, and names the lines. The cost is that it also stops for keys that it had really not put, until `--keep-changes` is passed or it starts anew.

A second tester, also a model, met that cost with an import that had put nothing. The error spoke only of deleted keys, so it passed `--keep-changes`, and got exit code 0 and no key. The two cases can't be told apart, so the error and the manual now name both.

**Tests.** `two_rotations_may_hide_a_put` in `quorate-client/src/version.rs`, and `a_resumed_import_says_that_two_rotations_may_hide_that_it_put_nothing`.
