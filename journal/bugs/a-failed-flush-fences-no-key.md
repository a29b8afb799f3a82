# A `FLUSHDB` of unknown outcome fenced no key

**Found by** a model, reading the code. No run has shown a lost write.

**How it showed.** With the servers paused during a flush, no command behind it in the pipeline was fenced, although its key's delete could still take effect.

**The cause.** A flush declares no keys, so it has no lanes to fence.

**The fix.** Each delete whose outcome is unknown notes its key, as a script does for its undeclared keys. The connection fences those keys, and settles each with its next update. A flush waits for all of its deletes, so no other key is in doubt. The other listings write nothing.

Doubting every key lost. The connection's transactions would then settle each new key first, for as long as it stayed open.

**Test.** `a_flush_fences_the_keys_whose_deletes_may_yet_take_effect` failed before, on real processes.

**The cost** is a copy of the name for each delete in flight, of which there are at most 1,024.
