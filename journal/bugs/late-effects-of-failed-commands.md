# Two leads about commands that had failed

Independent testers of the gateway, all models, listed them without trying them. Neither gives a wrong answer.

**A `WATCH` that timed out may record its version later.** It can't. The call sets the versions only as it succeeds, and nothing else answers for a call. `a_watch_that_timed_out_takes_no_later_version` shows on real processes that the next `EXEC` is aborted.

**After 4,096 unknown writes, every failed comparison of a connection writes.** That is so. The connection can't remember more keys, so it settles each one that it updates, and stores the value that it found. Replies and values are the same. To forget a key would let its
unknown write overtake that update, and to close the connection would make some libraries resend. A [later fix](large-mset-can-never-be-repeated.md) lifted that limit.

## Cost

Nothing changed. On such a connection, a failed comparison takes a write, and disturbs a `WATCH` of its key.
