# A damaged disk kept a ceiling that nothing proved

**Found by** the simulator, in seed 10016316 with `--eras`, at f9761dba. [Seeds 6005654 and 9231052](../stalled-seeds.md) had looked the same, and were put down to a liar's invention or a missing warrant. That guess was probably wrong, since their liars were helping by then.

**Cause.** One member alone had heard of a charter, which raised its ceiling. Damage took the charter and left the ledger. A merge counts a peer only once it has that peer's ceiling, and takes one only with its proof. So every merge that needed this member stalled.
It takes no liar, and a new writer's credential does as well as a charter.

**Fix.** A replica that starts on a damaged disk gives up each ledger whose ceiling it can't prove from its own facts. It keeps the writes.
That relaxes no rule. The damage could have taken the ledger, and a damaged disk counts as lost, so nothing rests on its ceiling. Its merge brings its peers'.

| Option that lost | Why |
|---|---|
| Let a merge count a member with an unproven ceiling as lost, like the holder of an orphan | It was built, and ended the stall in `known_issue_a_liar_stalls_a_merge_from_everyone_with_a_made_up_ceiling`. But an honest peer's proof may only be late, since facts and bounds travel apart, and its ceiling may be the last trace of a promise. And it gains nothing against a liar, which can stall the same merge by silence |
| Take any ceiling once a merge has stalled | A liar could use up the era's ballots |
| Give up the ledger only after the peers' facts have come | A running acceptor's ceiling would have to fall |

**Tests.** The schedules `ceiling-outlives-its-charter` and `ceiling-outlives-its-signer` fail without the fix, which the mutant `damaged-disk-keeps-an-unprovable-ceiling` undoes.
`no_vote_rests_on_an_orphan` had demanded that such a disk refuse a lower write, which it did by that very ceiling. It now demands that where peers have the ceiling too. Where none has, the write must be stored before it gets a vote.

**Cost.** Damage that takes a credential now costs that ledger too, even if peers have the credential. The disk compares every key in any case.
