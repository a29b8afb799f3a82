# Refused writes that kept getting smaller took two rounds each

It was what [an earlier fix](refused-writes-hold-up-a-connection.md) had left. In a full namespace, 102 such `SET`s of one key took 203 rounds, and their connection's later replies waited.

**The cause.** A refusal only ruled out writes that were as large.

**The fix.** From a pipeline's second refusal on, each also rules out the waiting writes that would grow the key over half as far. So the rounds grow with the logarithm of the first write's size, in any order of sizes. Those 102 take under 12.

**The cost.** A write that would just have fitted can be refused as not applied, if it had arrived with two larger ones that were refused, and needs over half as much room as the last of those. A write that does not grow its key never is.

**A wrong first draft** refused an overwrite of the same size, since a blind write is not shown its key, and so seemed to grow it from nothing. Such a batch now reads the key.

| Option that lost, on paper | Why |
|---|---|
| Also learn the size that a refused batch would have left | It mends shrinking `SET`s, but not `APPEND`s or pushes, nor sizes that fall and rise |
| Have the refusal say how much room is left | It changes a public error and the gateways' link, and records are padded, so it would not be exact either |

**The tests** are `refused_writes_that_keep_shrinking_share_their_rounds`, which was expected to fail, and `a_write_that_needs_no_room_is_not_refused_with_slightly_larger_ones`, which the first draft failed.
