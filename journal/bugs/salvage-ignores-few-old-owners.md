# A salvage ignored keys that two servers held, and they then erased them

**Found by** an independent tester, a model, on real processes of 0.4.0.

**How it showed.** All four disks of a cluster were copied. Two servers were replaced, a group was added, and everything was restored by the manual. Two running servers held all 300 keys.
Every command exited with 0, 152 keys read as absent, and the two servers erased those.

**Cause.** A salvaged member, the *heir*, merged [leftovers](restored-group-drops-moved-keys.md#leftovers) only where 2f+1 members of a group held them, since the others refused its requests.
But an old owner drops its leftovers once 2f+1 new owners vote. The author found two more ways to the same loss by reading. An heir did not wait for a silent server unless that could complete such a quorum.
And if two groups held one slot, it merged only from the first.

**Fix.** An heir merges from every holder.

- A member that lacks the slots answers as a lost disk. So the heir merges from every member of that group, by the rules of any other salvage.
- The slots are split into parts that each have the same holders, and the parts of all groups are merged in turn. Each begins with no watermark, and keeps the higher top.
- It waits for every silent server that is not declared, unless 2f+1 members of some group hold each slot.
- A lone holder may lie, and the heir can't see what its own group holds. So it takes no write of an unknown signer on that word.
- A salvage counts a member whose horizon it lacks. It ignored horizons in its lookups already, and a lone holder's can't be checked.

The last also ends a stall that the same tester found: a salvage beside one intact disk never ended if a server had been replaced within the grace.

The test of the silent server then lost six or seven keys in 2 runs of 20. By reading, members that waited for that server had already merged their empty disks from each other, and raised their watermarks.
A member that inherited sooner took those as proof that its undecided copies were dead. So a salvage now applies to a member's own group only once that member has inherited. The test then passed 60 runs of 60.

| Option | Why not |
|---|---|
| Refuse the salvage | The manual's rescue needs 2f+1 of the old servers, and those that were replaced have erased their keys |
| Count the members that lack the slots as declared | A declared member backs any candidate, so one liar's forgery would be decided |
| Merge from each holder as a group of one | The same, and one member's word would set the horizon |

**Tests.** `a_salvage_takes_the_keys_that_two_old_owners_hold`, `a_salvage_takes_the_keys_that_one_old_owner_holds` and `a_salvage_waits_for_a_silent_server_that_may_hold_the_last_copies` run real processes, and failed before the fix.
`an_heir_takes_from_a_lone_holder_only_what_a_writer_has_signed` and `a_salvage_counts_a_survivor_whose_horizon_nobody_can_check` were written after it. No test has two groups that hold one slot. The mutants are in `mutants/salvages.toml`.

**Cost.** Nothing outside a salvage. One now waits for a dead or lying server of another group until that is declared. Where few holders differ on a key, it needs a writer.
