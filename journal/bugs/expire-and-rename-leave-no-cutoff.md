# A given-up write brought back a key that `EXPIRE` or `RENAME` had deleted

**Found by** an independent tester, a model, on real processes of 0.4.0.

**How it showed.** A caller gave up a `SET` at a paused gateway, and deleted the key through another with `EXPIRE 0`, `PEXPIREAT 1`, `GETEX EXAT 1` or `RENAME`. `GET` gave null, and later the given-up value.

**Cause.** Which commands leave a [cutoff](../given-up-writes.md) was a list of names, and it lacked those that delete a key only sometimes.

**Fix.** A cell notes that a command has deleted it whole. That leaves a cutoff in an update, a transaction or a script, whichever command it was. A past deadline does so for an absent key too, as `DEL` does.

Adding `EXPIRE` to the list was rejected, since an ordinary lifetime would then refuse the earlier writes of half-closed connections. A pop that empties a collection still ends nothing, because an earlier push would have outlasted it.

**Test.** `no_write_of_a_closed_connection_brings_back_a_key_that_any_command_has_deleted` failed before the fix. It has no script. The mutant is `past-deadline-ends-no-write`.

**Cost.** Such a command does not wait for the writes that it ends, so a slow one of a half-closed connection is refused.
