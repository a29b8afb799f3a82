# A resumed import took an expiry for a write, and left keys out

**Found by** a tester, a model, on 0.4.1.

**How it showed.** `import --overwrite --keep-changes` resumed inside a batch whose keys held old values with deadlines. Some expired between its reads and its puts. It exited with 0, and those keys stayed absent.

**The cause.** The resumed run judged each key by its version, for which an expiry is no write. But its puts were conditional on the value. The same rule missed a key that an application put and deleted meanwhile, and brought that key back.

**The fix.** One rule serves both: a line is put unless its key has been written since the version that the import read. A record's update makes that test itself, so it needs no second round, and a long list makes it again before each try to publish.
The import then reads the keys that were refused, and counts one that holds its line, since a killed run's late put is such a write.

An absent key's version can't show a write that has been deleted and dropped. That takes a whole grace between the read and the put of one run, and the import then puts the key, as a new import would.
Stopping there lost, because a key that was dead before the read looks the same once it is dropped, and that can happen in any run. Checkpoints have not changed.

**The tests** are in `crates/quorate/tests/commands/system_calls/imports.rs`, for a string and three sizes of list. The one with an expiry failed before the fix, and so did the one with a put and a delete.
