# A drop was forgotten after a move

**Found by** the simulator, in seed 5028519 of 0.4.0. Six members kept a dead key that the seventh had dropped, so the replicas never converged.

The store drops by namespace, under the lowest horizon of all the replica's sets of slots. A set that is leaving has no new horizons, so it holds every drop back.
When that set ended, the replica looked again only at the namespaces that already had an order to drop. The others waited for their next horizon, and a silent member can put that off for ever.
A member that merged meanwhile never stored the dead key. In a later sweep a rebuild stalled in just that state, beside a liar, since neither the key nor "absent" was current.

A change of the sets now reviews every namespace, which costs one look at each. The schedule `key-dies-beside-leftovers` failed before the fix.
The other caller of the same review is a new era, which can only lower an order.
