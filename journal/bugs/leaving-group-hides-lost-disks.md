# A group that was restored during its removal did not show as lost

**Found by** a model's reading of the fix for restored groups, as a lead.

**How it showed.** A group that was being removed came back on disks from before it had its keys. Its members rightly counted as lost and waited for `salvage`, and so did the change. But `status` showed them as `leaving`,
for which the manual says to wait.

**Cause.** `status` looked at a server's place in the map before its condition.

**Fix.** A leaving server shows as `lost` or `unproven` when it is. A joining one does not, since every new server is unproven and nobody depends on it yet.

**Cost.** None. Nothing on the data path changed.

**Test.** `restored::a_leaving_group_from_before_it_gained_keys_shows_as_lost`, on real processes, which failed before the fix.
