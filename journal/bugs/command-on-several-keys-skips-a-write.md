# The library's commands on several keys skipped writes that changed nothing

**Found by** an independent tester, a model, by reading. I reproduced it: a second, equal `MSET` left the version as it was. So a watcher missed it, and it did not end an earlier write of unknown outcome.

**The cause.** `Client::execute` dropped the flags that say which keys a command has written. **The fix** passes them on. Its path for one key, `Execute` and the gateway already did.

**The test** is `a_command_on_several_keys_writes_a_key_that_it_leaves_as_it_was`, which failed before. Such a command now costs a commit.
