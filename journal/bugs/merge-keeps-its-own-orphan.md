# A merge keeps its own orphan

**Found by** the simulator, in about one seed of 1,000, on the core of ballots before its release.

**How it showed.** One member was dead, and a key stayed undecided although a writer was connected. Gets and writes of it timed out.

**Cause.** Damage had left another member with a write and without its signer's credential. Its merge found a lower write that was current, and kept the orphan all the same: an open top may yet be chosen, and under an override it may be a last copy.
No writer takes an orphan as its parent, and its holder agrees with no lower write. So the key needed all three other members.

**Fix.** Once a lost member has its peers' facts, its merge counts such a top as lost, unless f+1 members hold it. That is safe because the damage might as well have taken the write.
An intact disk gives up nothing, since the bound of 2f faults counts on it.

**Tests.** `a_merge_gives_up_its_own_orphan_so_that_another_member_may_die` and `only_a_lost_disk_gives_up_an_orphan_and_only_once_it_has_its_peers_facts`, with two mutants in `mutants/finals.toml`.

**Cost.** A lost member reads each top of its own that is not final and that fewer than f peers hold.
