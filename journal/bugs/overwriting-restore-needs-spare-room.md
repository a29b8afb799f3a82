# An overwriting restore failed under a quota that the backup fitted

**Found by** a tester, a model, on 0.4.1.

**How it showed.** A namespace held eight long lists, and its quota was 1.3 times their size. `restore --overwrite` of its own backup failed four times in a row with "run the command again to go on".

**The cause.** It put every key, and a list's new pages are written beside its old ones, which only a sweep frees. Each run began again from the first list.
Strings had the same fault. If some had grown since the backup and others had shrunk, the quota could refuse a put that needed the room which a later put would have freed.

**The fix.** It deletes every key that differs from the backup, sweeps, and puts what is absent. So the namespace never needs more room than it had before or has afterwards, and a second run goes on where the first stopped.

The planned fix left equal keys alone, as a plain restore does. That would have brought back [an earlier bug](overwriting-restore-puts-nothing.md), since only a write outranks one that a paused gateway still holds.
So an equal key is written again as it is, which for a long list is only its head.

| Option that lost | Why |
|---|---|
| Delete everything first | Every run would begin again, and keys that were right would be absent meanwhile |
| Sweep after each list | It needs room for the longest list twice, and each sweep reads every slot |
| Delete only the lists that differ | It leaves the fault of the strings |

**The cost.** A key that differs is written twice, and is absent in between. The command reads the namespace's long lists once more, and keeps 32 B for each key of the backup in place of 16.
`--merge` and `import --overwrite` may run beside applications, so they delete nothing, and still need room for a list's old pages until a sweep.

**The tests** are in `crates/quorate/tests/commands/space/restores.rs`. Both failed on the quota before the fix.
