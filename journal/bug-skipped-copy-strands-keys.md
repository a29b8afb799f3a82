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

## What is left

A cluster that 0.2.0 has already switched in this way stays stuck. To go back is safe only if the new group never voted, and from outside a group that never existed looks like one that is cut off.
