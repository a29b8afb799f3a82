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

A member leaves before its function has run, so no other member has seen its writes. The entry still lists the keys that were read or locked for it. That can only make a get wait for the decision when it need not,
since the attempt validates a subset of what the entry lists. So merging watched members needed no new protocol, although the lock checks the version.

A member that has waited for its group is not sent away again. Otherwise a group that is only far away could starve it.

## What the fix broke

An independent tester of the fix, a model, found three faults. All are mended.

| How it showed | Cause | Fix |
|---|---|---|
| An export held a write, but not a transaction that preceded it | A snapshot takes a listed lock that is missing for proof that the attempt has not validated. An attempt now went on after a lock was refused | One more update takes those locks out of the entry before validation |
| In a full namespace, 400 of 400 transactions that named one key with no record timed out | They were merged with newcomers that tried to lock it again | Their retry takes no newcomers |
| Transactions that read one hot key and write another committed half as often | Each failed validation made a cohort of its own, and the cohorts took turns | Retries share one cohort, which they enter only after a put or a third failure |

That last load varies much on a busy machine. In 10 s it committed 9,826, 17,951 and 5,532 before all of these fixes, and 7,293, 7,424 and 10,268 after them, with up to 28 and 4 errors. So some cost may remain.

## What was rejected

- Giving each member an attempt of its own after a failure takes 500 attempts for one bad key.
- Comparing deadlines only among keys with the same mark is simple, but a later transaction may rewrite one key and keep its deadline.

## What is left

See [slow clients and overload](transactions-time-out-together.md), and [a corrupted status record](status-record-is-never-mended.md).

## Tests and cost

See merging.rs and groups.rs in crates/quorate-engine/tests/transactions. The mutants are `expired-key-outlives-its-commit`, `watched-key-is-shared` and `refused-lock-stays-listed`.
The rate limiter now commits 480 of 480, and the watched payments 544 in 8 s with no error.

These are transfers a second through the library, with four replicas on an idle machine of 32 cores, in three alternating runs of 3 s without LTO. The later build has the window, the overdraft and
other fixes of that hour too, but not the three above. Its third run waited 2.9 s for the host's CPUs. No run had an error.

| Load | Before | After |
|---|---|---|
| transfer.toml, 1 in flight | 164, 186, 162 | 185, 169, 121 |
| transfer.toml, 512 in flight | 2,243, 2,118, 2,000 | 2,279, 2,376, 1,605 |
| merchant.toml, 512 in flight | 2,550, 2,550, 2,125 | 2,465, 2,295, 1,785 |

New seeds passed: 140,000 of the model, 1,500 with rotations, and all but one of 3,000 of the whole cluster. That one failed `Drained`, beside servers that kept taking new incarnations, and is not traced.
