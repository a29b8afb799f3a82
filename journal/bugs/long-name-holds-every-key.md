# One name that was too long failed the writes of all other keys

**Found by** a tester, a model. It came from [the fix for refused copies](delete-follows-a-refused-copy.md), and 0.5.0 did not have it.

**How it showed.** A rate limiter's script got five names of 1,025 bytes. With node-redis, 710 other writes of the shared connection failed, and with ioredis 290. Names often come from a URL or a cookie, so any visitor could do that.

**Cause.** Every read or script that a limit refused at once held every key, as if it had been too large to be read.

**The fix.** A request that has been parsed holds what any failed command does: nothing if it only writes, and else the keys that it names. That goes for every limit, and for a transaction too. Only a request that was too large to be read still holds every key.
Those holds begin behind the request, since the commands before it may have yet to run.

**Test.** `a_name_that_is_too_long_holds_only_the_keys_that_its_command_could_have_read`, which failed when such a request held every key.

**Cost.** None on any command that succeeds.

## The other half

The same tester found refusals that held nothing, so that a `DEL` behind them lost a list unread. They were a transaction with an unknown digest or a `PUBLISH`, one behind a `WATCH` that was too large, and `SORT`.
Such a transaction now holds its keys if it reads, and `SORT`, `DUMP` and the like hold their first key. An unknown digest holds only the keys that it declares, since every script is unknown after a restart.
The test is `a_delete_does_not_follow_a_read_that_fails_for_what_the_gateway_lacks`, and the tester's script failed before.
