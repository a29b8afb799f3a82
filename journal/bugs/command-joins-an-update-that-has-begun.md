# A collection command answers from before its own call

**Found by** the independent tester, ten minutes after the code had landed. No release had it.

**How it showed.** An `RPUSH` was confirmed through one gateway. An `LPOP` that was then sent to another gave nil, in 9 of 10 tries. It needed no liar: only an earlier `LPOP` on that gateway, whose answers from the replicas were late.

**Cause.** Commands on one key [share an update](../collections.md#many-commands-on-one-key), and a command could join until the update's function first ran. By then the update had read the key. If no member wrote, nothing checked
that reading again, so the late member was answered from a state older than its call. The protocol's own merging closes a batch when its prepare is sent, for this very reason.

**Options.** Forcing a write for late members would have made the accept check the reading. But it does not check the clocks, so a late member could still have found a key alive after its deadline. That needed a second exception.

**Fix.** A group takes no members once it has been submitted. Commands gather behind the running group, and the next one is submitted when that ends. The group is its own waker, so this happens even if no caller polls.

**Test.** `waiting_commands_share_one_cell_but_join_no_update_that_has_begun` fails on the old code, and the tester's script went from 9 of 10 to none.

**Cost.** The first command of a burst goes alone, so a burst on an idle key takes two updates in the library.
