# A newcomer was ahead of the group that it had to merge from

**Found by** the simulator, in seeds 5005910 and 5017904 of 0.4.0, and in two seeds of a later [sweep](../stalled-seeds.md). Each change of the map stalled for good.

An answer counts only if its member's minimum ballot has reached the replica's *floor*, which is the highest of its watermark, its horizon and the ballot below which its tops are suspect. Its member must also have entered the same restore.
Members of one group follow each other, so they come to agree on all of that. But nobody follows a newcomer before it has merged.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A newcomer's disk was damaged after it had heard of an era that the old group had not | Its tops were suspect up to that era, so no answer counted. Any namespace's owner can show a charter to just one group | Once a second, it sends its eras to each member that is below its floor | The schedule `newcomer-is-an-era-ahead` |
| The only member that stayed lost its disk in the switch, and another rebooted. There was no liar | The newcomers needed every old member. The lost one followed only the newcomers, so it never heard of any ceiling | The newcomer sends its signed ceiling too | The schedule `staying-member-is-lost` |
| A group took slots back after it had been restored, and its ledgers of them carried that restore | The old group had never been restored, so none of its members shared the newcomers' history | A replica outside a group asks only that a member has entered that group's own last restore | `a_restored_newcomer_merges_from_a_group_that_was_not_restored` |

All three tests failed before their fixes. The mutants are in `mutants/successors.toml`.

## Why that is safe

The first two relax no rule. An era's certificate and a ceiling prove themselves, and are checked as they are when a followed peer shows them. The ceiling's clock is not counted, since it may be of any age.

The third rule exists because a restore erases accepts, so a member that has not entered it may still call an erased write final. A restore of the newcomer's group erased nothing in the old group.
The newcomer learns of the old group's own restores from that group's facts, before any merge may end. Its own tops stay suspect, so it still compares them all.

## Options that lost

- Leave suspect tops out of a newcomer's floor. An older answer could then replace a later top.
- Count a lost member whatever its minimum ballot. The newcomer's watermark would then stay below the horizon, and the merge would wait for that.
- Have the old group list the facts of every newcomer. That doubles the sessions of a change, and brings no ceiling.

A wrong guess was that these were [horizons without proof](horizon-outlives-its-proof.md), since `status` looked the same.

The cost is a few small messages a second, while such a merge waits.
