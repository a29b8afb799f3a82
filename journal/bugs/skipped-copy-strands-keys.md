# Skipping the copy to servers that did not exist stranded their keys

**Found by** an independent tester of the operator's tools, a model, on 562c375.

## How it showed

The server list named a new group by keys that no machine had. After `cluster apply --skip-copy`, half of the keys were intact on four healthy servers, and no command could reach them again.

## Cause

The flag skipped the whole wait of the copying phase, which is also the only proof that the newcomers exist. A switch can't be abandoned, and only f of a group can be swapped during one.

## Fix

With the flag, `apply` still waits until all but f of each group's gainers answer with the new map (`placement::progress_without_copy`). Until then the list can be corrected, or the change abandoned.

## Test

`changes::a_copy_is_not_skipped_for_more_absent_newcomers_than_can_be_swapped`, which fails without the wait.

## Cost

One more round of status requests in that command.

## A cluster that 0.2.0 has already switched

It is safe to drop the new group only if that never voted. The first design had the old owners prove that, by having no incarnation of its members. But a newcomer fences only with its own group, and an old owner writes nothing
when it serves a merge. So their disks are the same whether the group never existed, or took writes and was then cut off. No rule can free the first without losing those writes in the second.

So it takes the operator's word, as the other overrides do. `apply --never-started` swaps any number of the change's newcomers for new servers, in the same groups and with the same slots. It refuses if one that it would drop
answers, or held keys before the change. Going back to the old layout was rejected, since another new group of the same change may be real and hold writes.

`unstarted` in `crates/quorate/tests/commands` signs the maps that 0.2.0 did, sees the plain swap refused, and gets every key back. Its tests fail if the flag is ignored, and if either refusal is taken out. Nothing on the data path changed.
