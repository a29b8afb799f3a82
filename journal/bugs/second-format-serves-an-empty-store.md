# Servers that were formatted again served an empty store

**Found by** a reader, a model, who listed the manual's warnings that nothing enforces. The author of the fix reproduced it on real processes.

**How it showed.** A start-up script runs `format`, and a group's machines boot before their volumes are mounted. Every member is then formatted, none knows an earlier incarnation of another, and the group votes. Saved keys read as absent.

**Cause.** A formatted store affirms that its server has never voted. The command checked that only against the store itself, and against a map that had seen a change.

**Fix.** `format` leaves a record beside the key, which names the key and the cluster. A server that can start at all still has its key, and so the record. A second format leaves the store empty, which counts as a lost disk, and says so.
A format that is refused because the store has held writes leaves the record too. So a script that runs at each start also protects a server that an earlier release formatted.

| Option | Why not |
|---|---|
| Fail | The empty store is just what such a server needs in order to rebuild, and a script might then not start it |
| Keep the record in `runtime_dir` | A reboot empties that |
| Ask the peers | They are down, or have been formatted too |
| Have `serve` write the record | A new cluster that was started before its format could then not be formatted |

**What is left.** The record can't be written beside a key on a read-only mount, and the command then says so. A key that is installed anew from a store of secrets comes without it.

**Test and cost.** `servers_that_are_formatted_again_count_as_lost` failed before the fix. Three older tests make a server that has never started out of one that has, and now delete the record too.
Whoever wipes a test cluster and keeps both its keys and its map must do the same.
