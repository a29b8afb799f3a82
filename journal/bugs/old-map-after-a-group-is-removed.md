# A client with an old map never learnt that a group was removed

**Found by** two independent testers, of backups and of the operator's tools, both models.

**How it showed.** A cluster shrank from two groups to one. With the earlier map, `list`, `export` and `restore` exited with 3 on every run. If the removed machines were silent, and did not refuse connections, so did every get of a key that had moved.

**Cause.** A client dialled another group only once f+1 members had an obstacle, and a server that never answers has none. It also dialled one group at a time, which may be another removed one.
A scan's listing has its own sessions with one group, so it neither asked other groups nor told the client of a newer map.

**The fix.** A round that has waited for half a second, while more than f members have given no standing or are blocked, dials every other group. Each listing begins with one get in its group, so that the client
seeks a newer map in that way, and the listing moves to any newer map that the client has.

**The same mistake elsewhere.** A rotation uses the same scan. A snapshot lists every group, so any that is left gives it the map.

**Cost.** One get for each group of a scan. During a group's outage, a client opens sessions with every server.

**Test.** `commands/old_maps.rs` removes a group, keeps its addresses silent, and runs `get`, `list` and `export` with the old map.
