# A newcomer that lost its disk in a switch never merged again

**Found by** the simulator, in seed 10041902 with `--eras`, at f9761dba. It had no liar.

**Cause.** Two of four members were being replaced. The two that left rebooted, and their merges took the new group's horizon, which their watermarks will never reach. One of them had an older write of a key, and under that horizon it agreed with no other.
A newcomer then lost its disk, and had to merge from the old group again. Three members voted, so it asked only those, and they gave no current candidate. The fourth had rebooted, and needed the newcomer.

**Fix.** A merge that has stalled takes everyone's answers about a key for which the voters' give no candidate. It already did so for an orphan. Either basis is sound by itself, and the choice between them is only a preference.

The option that lost was to keep members that leave from taking later horizons. Their own merges could then count no member that stays.

**Test.** `a_newcomer_asks_everyone_if_the_old_groups_voters_cannot_agree` and the seed fail without the fix, which the mutant `split-voters-suffice` undoes.

**Cost.** A stalled merge judges each key's candidates twice.
