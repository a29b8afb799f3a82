# `cluster restore` advised a wait that never ended

**Found by** an independent tester, a model.

**How it showed.** Three copies were from before a write and a revocation, and one was from after. No key had ever been deleted. The command refused for as long as it was tried, and said to wait for the three to catch up. `status` advised `declare`, with nobody silent.

**Cause.** The command compared watermarks with whole horizons, but [an era drops nothing](../dropping-dead-keys.md#an-era-drops-nothing). And the watermarks could not rise, since the later write needed a writer, whom marked servers refuse.

**Fix.** Only the ripe part of a horizon counts, since only that can have dropped a delete. Where a copy is below that too, the message says that it can't catch up while a key needs a writer, and gives the other ways on.
`status` now advises `cluster restore` to a restored member that votes and still waits for a namespace.

**Tests.** `the_inventory_for_a_restore_names_a_member_that_a_horizon_has_passed` used to demand the refusal after a mere rotation. It now demands none then, and demands it once the horizon is shown as ripe.
`a_restored_voter_that_waits_is_advised_no_override` covers the advice. The tester's script failed before the fix, and then passed three times, as did its control. It costs nothing.
