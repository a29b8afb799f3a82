# A move ended though its old group had lost every disk

Simulator seed 900861 failed the `Merged` check during the switch of cores. No release had the bug.

Every honest disk of a group was wiped, and the group was then replaced. That is beyond what a group tolerates, and its writes
were gone. But the new servers must wait for the operator's salvage, and instead they answered "absent". Only each namespace's
merge counted the lost disks, and no disk remembered a namespace.

The merge of facts now counts them too. The seed fails without the fix and passes with it. It has no schedule of its own yet.
