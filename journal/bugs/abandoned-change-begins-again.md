# An offline `abandon` ended by making the abandoned change

**Found by** an independent tester of the operator's tools, a model, in 0.5.0.

**How it showed.** With the key offline, the operator abandoned a group's removal, and did what each command printed. The `apply` that delivered the abandonment drafted the removal again. Three trips later, the group's servers had erased their keys. No data was lost.

**Cause.** `servers.toml` still held the change. `abandon` advised `cluster show`, which prints the change's own list until the abandonment takes effect.

**Fix.** The ledger takes the change out of `servers.toml` just before it records a map that abandons it. It renames the old list, and writes the cluster's. So whichever command delivers that map, and wherever it is killed, the next `apply` finds nothing to begin.
A list that has other edits is only renamed, since an `apply` must not succeed without them.

Rewriting the list when `abandon` starts was rejected on paper, since that command can still fail and must then have changed nothing.

**The same mistake elsewhere.** Online, the next `apply` began the change again too, and a timed-out `abandon` advised that. A second `abandon` that delivered the signed abandonment exited with 2, and now succeeds. And `abandon` put a signed settled map into force before it said that it was too late, as it [once did a switch](abandon-publishes-a-switch.md). It now refuses first.

**Test.** `changes::no_apply_begins_an_abandoned_change_again`. The fix costs nothing.
