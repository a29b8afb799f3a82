# A liar with a writer's key filled a merge with open writes

The author of the hostile tests, a model, found it by porting a test of 0.3.0. No release had it.

## Cause

A merge copies the highest signed write of a key even if one peer alone holds it, since it may have been saved. Each copy takes memory until a writer decides it. A liar can hold any number.

## Fix

A process copies only so many undecided writes of a namespace that f members or fewer hold. That is twice what all members together can have accepted. The namespace then goes on merging alone and offers its keys to a writer.

| Rejected | Why |
|---|---|
| A limit on all copies | After an upgrade or a restore, honest disks can differ on millions of keys, and no writer has a quorum until they have merged |
| A limit that lasts across restarts | An honest peer that had been filled could then stop every later merge |
| Copies with no entry in memory | Every top without an entry counts as final, so all of a namespace's would have to be doubted |

The limit does not apply while tops are suspect, or under a declaration or a salvage. The price is that such a liar can stall a merge of that namespace, as it could by silence.

`a_liar_with_a_writer_gives_a_merge_only_so_many_open_writes` was the test that was expected to fail. `a_liar_with_a_writer_that_overfills_a_merge_stops_no_later_one` now restarts the first member until it has every copy.
