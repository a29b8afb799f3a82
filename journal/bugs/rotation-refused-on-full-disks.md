# A rotation was refused on full disks

An independent tester of disk faults, a model, found this. Another namespace had filled the disks. `del` and `revoke` worked, but `rotate` exited with 3
every time, so a thief could not be shut out.

## The causes

A rotation first writes its register, which is a new or larger record, and the client refused that as growth. The register's client now skips that check.
Replicas charge the record to the register's own overdraft, as they always would have.

That was enough for values of 1 KB. Rotations of 20 MB in values of 5 KB to 1 MB then showed four more causes, each of which left the group stuck.

| Cause | Fix |
|---|---|
| Proposals took half of the reserve. The stores that would close them were then refused, like any overwrite | The store of an open proposal has the room of a delete. A second accept of one has all of the overdraft |
| Megabytes of proposals were open at once, so every checkpoint was long, and compaction gained nothing | A namespace's proposals may take a sixteenth of the free space, or of the reserve |
| A proposal could take the room that its own record needed | It is refused unless both fit |
| Beside long notes a segment grew to hold all of the records, and the reserve could not move it | A segment is also sealed when its current records reach the usual length, or four checkpoints |

## What was rejected

| Idea | Why not |
|---|---|
| Refuse a whole batch that has too many proposals | The same batch may hold the stores that would make room |
| Let second accepts go unmetered | One tenant could repeat them for ever, and keep the reserve too low for others' deletes |
| One limit for all namespaces' proposals | A namespace with no writer to finish its own would stop the others |

## What it costs

Updates are slow on full disks. In single runs on a busy machine, with the smallest reserve, these rotations ended at the first try:

| Keys | Seconds |
|---|---|
| 20,000 of 200 B | 5 |
| 4,000 of 5 KB | 9 |
| 400 of 50 KB | 31 |
| 60 of 300 KB | 18 |
| 20 of 1 MB | 3 |

A burst of 200 updates of 50 KB mostly misses its deadline there. A namespace's room for proposals begins to shrink once under 1 GiB is free.

## Tests

`space::full_disks` in `crates/quorate/tests/commands`, on real processes, and `space` in the protocol's hostile tests.
