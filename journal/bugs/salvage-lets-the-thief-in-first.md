# After a salvage, a revoked thief got in although the owner went first

An independent tester, a model, found this.

**How it showed.** A group was restored from copies that were older than a revocation, and two members had no copy, so it needed `salvage`. The owner started `rotate --disks-restored` after that, and 4 s before `cluster restore`.
The thief's gateway got 74 answers in 0.8 s, and its write stayed.

**The cause.** `Rotator::offer_charter` withheld the erased charter once a recovery had begun a later era, since the charter [would void writes of that era](erased-charter-voids-saved-writes.md).
That took the era as proof that the servers had served. A salvage begins its era while marked servers still answer nobody, and so does a `cluster restore` that then fails.

**The fix.** After such an era, the charter is still offered if no group serves.

| Option | Why it lost |
|---|---|
| Drop the test of the era | With one group restored and serving, and another waiting, the charter would void writes that the first is taking |
| Count only the eras of restores | It misses the `cluster restore` that failed |
| Sign a new charter above the era | The owner's register keeps charters from forking, and it needs a group that serves |
| Offer only the revocations | They don't shut out those whom a rotation left out |

**The cost.** If every group served after a restore, and none does when the owner comes, the erased charter returns late. So it does if a liar makes the only group look so.
A client or a liar could already bring it back, and the list of bugs has what that can do. If one of several restored groups already serves, the owner has not gone first, and the window stays.

**The test** is `an_owner_shuts_a_thief_out_between_a_salvage_and_the_end_of_a_restore`. The failed `cluster restore` was not run.
`Rotator::latest` has the same comparison. It runs only once the groups serve, so it is right there.

## Through a group that was added

Another tester, a model, restored and marked one group, and salvaged a second that had been added since the copies. That one fetched its keys from the marked old owners, and served them to the thief at once.
Since a group served, the owner's command withheld its charter, and the thief replaced 15 to 55 keys of the marked group too.

Marked servers had made an exception for a salvage's fetches, because its era outranks the erased writes. That overlooked erased revocations. The exception is gone, so the salvaged group waits for the old owners' `cluster restore`.
Holding the salvaged group like a copy lost, since it would need a `cluster restore` of its own.

The test is `marked_old_owners_give_a_salvaged_group_its_keys_only_once_they_are_released`, and another runs the two groups' commands in the other order.

Since 0.5.0 the namespace [stays closed](../closing-a-namespace.md) until the owner has come, and the test is `a_thief_whose_revocation_a_salvage_erased_never_gets_in`.
