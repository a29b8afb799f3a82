# A restored group lost its quotas and evictions, and let a revoked thief in

**Found by** a reader, a model, who listed the manual's warnings that nothing enforces. The author of the fix found that one of them was also wrong.

## Quotas and evictions

The manual said to repeat them only if no other group had them. But nothing passes an order from one group to another. A restored group had no quota, and kept an evicted namespace, while `namespace usage` showed the order that the other groups had.

`cluster restore` and `salvage` already list every server's facts. They now keep the latest order of each namespace that bears the operator's signature, and store those on 2f+1 of every group before they begin any era. They begin none for an evicted namespace.

`a_restored_group_gets_the_quotas_and_evictions_that_another_group_has` failed before the fix. It costs one round for each 256 orders.
An independent tester, a model, found the same at the same time, and also that the command never ended after an eviction. Both of its scripts passed once with the fix.

## Revocations

`cluster restore` does bring charters from other groups. If no group has one, only the owner's record does. But `rotate --disks-restored` began by reading the register, which needs a group that serves. So the thief was always let in first, however careful the owner was.

The command now offers its charter before anything else, and marked servers store that. `an_owner_shuts_a_thief_out_before_the_restored_group_serves` failed before the fix.

Nothing can make the operator wait for the owner just when that is needed. Take two clusters that are alike until their only group's disks are copied. In one the owner then revokes a credential, and in the other it does not.
After both are restored, every honest server and the operator's directory are the same in both. To wait for every owner would let one absent owner keep a namespace down that has no thief.
