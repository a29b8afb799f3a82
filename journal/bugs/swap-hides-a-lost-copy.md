# A saved key read as absent after a swap

An independent tester, a model, found it on real processes, and the simulator did too. 0.4.0 has it.

At f = 1, a put was saved during a switch on a liar, the newcomer and one other member. The newcomer was swapped out, and a sector under the other's copy went bad. No copy was left, which is past the bound of 2f.
Both losses were evident, so the group should have waited for the operator. The change settled, and a get said that the key was absent.

## Cause

A merge from everyone gives up a top that nobody can read, if that leaves at most f members lost. Only the merge of facts counted a member that was swapped in among those. The passes had four counts of their own, and none did.

## Fix

`rules::pass::count_as_lost` is now the one count, for facts, for a namespace, for one key and for `status`. Up to f unmerged members that may have been swapped in count as lost, besides the holders of the unreadable top.

A settled map no longer shows a swap. So such a member goes on calling itself `adopting` until it has merged every namespace, which holds up the change. It votes in the others meanwhile.

The directed schedule `swapped-beside-damage` is the test, and the mutant is `swap-hides-a-lost-copy`. The tester's script failed on 0.4.0, and then passed three times. Its control passed too.

| Option that lost | Why |
|---|---|
| The server marks its own namespaces as lost, which would outlast the change | A map does not say which newcomers a swap brought. If each marked itself, a new group would need a salvage after any swap. The f highest ids miss a slow member after several swaps |
| Name those servers in the map | It changes a signed and stored format, and does nothing for a switch that is under way |
| Count them only beside an unreadable top, and hold up the change only once one is found | It misses a namespace that a voting member has lost, and a sector that goes bad after the change has settled |

## Cost

Until the swapped-in server has merged, one unreadable or invented top can make its merge wait for the operator, as it does a lost disk's. A namespace that waits for a writer holds up a change that has had a swap.
