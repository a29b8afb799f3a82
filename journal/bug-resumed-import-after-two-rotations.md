# A resumed import put back a deleted key after two rotations

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** An import was killed, one of its keys was deleted, and the data key was rotated twice. Run again, the import exited with 0 and put the key back.

**Cause.** The import puts a key that it may have begun if its version shows no put since the checkpoint. A carried version keeps a trace of the last put for only one rotation. After two, a key that was
put and deleted looks like one that was never written, and `Version::has_no_put_since` took it for that.

**The fix.** That function is false unless the generations are the same or adjacent. The import then stops with 2, and names the lines. The cost is that it also stops for keys that it had really not put, until `--keep-changes` is passed or it starts anew.

**Test.** `two_rotations_may_hide_a_put` in `quorate-client/src/version.rs`.
