# Deleting keys did not end a change's wait for room

**Found by** a tester, a model, on real processes. 0.5.0 has it too.

**How it showed.** A group's removal waited, since its keys did not fit in the other group's index. `apply` said to delete keys. Of 14,000, 13,000 were deleted and the old group dropped them, but the gaining group stayed full until its servers were restarted.

**Cause.** A replica drops nothing above its watermark. The copy's watermark waited for the live keys that it had turned away, and its dead copies had their room.
A comparison erases what peers have dropped. But only a new listing begins one, since no horizon passes a member that follows its group. A newcomer is no member, so the horizon does pass it.

**Fix.** A copy that has turned keys away, and whose watermark is below the ripe horizon, compares its keys every ten minutes, or every grace if that is shorter.

| Option that lost, on paper | Why |
|---|---|
| Compare whenever the horizon has passed the last comparison | That can come just before the old group's drops, and the next one a grace later or never |
| Let a copy drop under the old group's horizon alone | It would also free the group's own keys. But it ends the rule that nothing is dropped above a watermark, and dead open tops would need a model |

**Test.** `a_copy_that_waits_for_room_forgets_the_keys_that_the_old_group_has_dropped` failed before. The mutant is `copy-hoards-dead-keys`.

**Cost.** One lookup for each copied key every ten minutes, once a change has waited for room for over a grace.

**What stays.** The store drops a namespace's keys only below the watermarks of all its sets. So the waiting copy also keeps the group's own dead keys of that namespace, and deleting only those frees nothing. Abandoning the change does.
`known_issue_a_group_drops_none_of_its_own_keys_while_a_copy_waits_for_room` shows it. Leaving the copy out of that minimum would drop its tombstones under another group's horizon.
