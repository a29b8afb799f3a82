# One member's key starved a whole merged transaction

Independent testers of clients, of load, of the wallet and of an earlier fix, all models, found these. None gave a wrong answer.

| How it showed | Cause | Fix |
|---|---|---|
| A rate limiter with a shared total committed 59 of 480 transactions. An `MSET` of 500 keys failed for as long as they kept expiring | One expired key failed the attempt, and each retry found another | A locked key that has expired is taken for absent, and the commit deletes it. Validation comes after the times, so no put can have renewed it unseen. A member that only reads such a key locks it next time |
| Steady puts of a price stopped every transaction that was merged with one that read it | A failed validation sent all members back, and they were merged again | Those that claim the key go behind the others, and are merged only with each other. The others go first, and take no newcomers |
| With a clock 1.2 s ahead and a renewed lifetime of 1 s, no call could read that key beside a deleted one | Each pass compared the deadline with a new reading of the clocks | Only a deadline before the client first found the key absent can have expired with it. The client remembers that time for each key and mark |
| Payments with `WATCH` to one merchant made 4 a second | Each had an attempt to itself | They are merged, unless one may write a key that another watches. A member whose version fails leaves, and the others go on |
| While one group was out, some gateways failed every transaction | They always chose a status record in that group | An attempt chooses one in a group of its keys. It also passes over one that is full or unreadable |
| One payment from a stalled group blocked its merchant for up to 28 s | The scheduler freed no key until all were cleaned up | It frees them once a group is silent. A member that needs a silent group waits for it outside the scheduler, and an attempt that others wait for gives up its locks |

## Why a member may leave an attempt

A member leaves before its function has run, so no other member has seen its writes. The entry still lists its keys. That can only make a get wait for the decision when it need not,
since the attempt validates a subset of what the entry lists. So merging watched members needed no new protocol, although the lock checks the version.

A member that has waited for its group is not sent away again. Otherwise a group that is only far away could starve it.

## What was rejected

- Giving each member an attempt of its own after a failure takes 500 attempts for one bad key.
- Comparing deadlines only among keys with the same mark is simple, but a later transaction may rewrite one key and keep its deadline.

## What is left

- A transaction that reads a key which is put more often than once in about five rounds still times out. A put never waits, so no lock helps. The gateway's `SET` is an update, and does wait.
- With a clock that is off by more than a lifetime, a call may still starve if transactions keep creating and deleting the absent key too. The tombstone would have to say why it is one, and 0.2.0 refuses a new field there.
- Transfers to one merchant from a few pipelined connections make about 90 a second, and the excess is refused as not applied. A connection's commands on one key must take effect in order, and an attempt
  may defer any member, so they can't be merged without a chain of dependent commits. The same 256 transfers in flight, each on a connection of its own, made 2,295 a second with no error.

## Tests and cost

See merging.rs and groups.rs in crates/quorate-protocol/tests/transactions. The mutants are `expired-key-outlives-its-commit` and `watched-key-is-shared`.
The rate limiter now commits 480 of 480, and the watched payments 544 in 8 s with no error.
