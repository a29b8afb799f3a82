# Writes from peers used up the reserve

**Found by** an independent tester, a model, in 0.4.0. It needs only a disk that is too small.

## How it showed

- A server rebuilt while a namespace was too large for its disk. A minute after that namespace's eviction it was still `lost` and full, until a restart.
- One of two groups was removed while each was 60% full. The other filled its disks as it copied, and took no delete for 45 s.

## Causes

The reading of free space is stale by the time of a commit, so clients' writes are paced: no more is staged than the reserve could take. Peers' writes were not. A commit of 19 MB then never fitted, and every later one waited behind it, the eviction's too.

A copy for a change also counted as a merge, which may take the reserve down to the eighth at which deletes stop.

## Fix

Both kinds of write share one pace, and peers get half of it. A write that is turned away is fetched again later. A serving member copies another group's slots only into free space, so a change that does not fit waits, and can be called off.

| Rejected | Why |
|---|---|
| Count such a copy as repair | It would spend the namespace's overdraft, which transactions need |
| Limit every merge to free space | A full server must vote again after a reboot, and a switch must end |

## Cost

One commit takes at most a sixty-fourth of the free space from peers, or an eighth of the reserve if that is more. So a rebuild is slower on a nearly full disk, and fetches some writes twice.

## Tests

`a_rebuild_stages_no_more_at_once_than_the_reserve_could_take` and `a_copy_of_moving_slots_leaves_the_reserve_to_deletes`.
Both fail without the fix. The tester's two scripts failed at their first try on 0.4.0, and then passed twelve tries each, and their controls.

The stage `quotas` of the promises had once ended with a replica that did not vote. That did not recur in 30 runs. Seven of them shared three cores with about twenty other clusters, and failed early, since their writers never reached the quota. The other 23 passed.
