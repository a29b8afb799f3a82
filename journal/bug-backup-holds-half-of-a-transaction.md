# A backup held half of a transaction

**Found by** the developers, who admitted it in the manual, and shown on the real programs by an independent tester of the known limits, a model.

**How it showed.** Fifty accounts held 50,000 beside 20,000 other keys, and four clients made transfers. All twelve backups and exports exited with 0, and restored as 49,955 to 50,081.

**Cause.** The scan got each key at its own moment. Replicas keep no old versions, so no later read can go back to one instant. Plain writes were torn in the same way: a copy could have a write and lack one that was saved before it began.

## The fix

`quorate-client/src/cut/` builds the rounds and the hold of [the first design](backups-as-snapshots.md), and docs/protocol.md has its rules. It differs from that design, so the design's model does not cover it.

- **It has no marks, and the get is unchanged.** A copy is confirmed if 2f+1 lists showed one fingerprint before its get, and 2f+1 show it again in the last round. The get can then have found nothing else.
- **Every other id is got again, and compared by version.** The first design rejected equal fingerprints because only repair makes honest members agree. A second get settles a disputed id without their agreeing. That also covers records on which they may never agree, such as a revoked writer's partial write.
- **The hold stops only `Write`.** Repair and write-backs spread only what was written before, so they come to an end by themselves. It needs f+1 honest holders.
- **The rest after a hold is nine times its length,** and not ten seconds, so that backups can follow each other.
- **Nothing is written before the copy is whole.** It waits in an encrypted temporary file. So the formats of backups and exports are unchanged, and a pipe gets a snapshot too. The price is that a snapshot can't resume.

Where it can't take a snapshot, the command scans as before, between two readings of the 256 status records' versions. Every commit changes one of them. If they differ, it fails. The first reading is in the checkpoint,
so a resumed job is checked too. A record that can't be read at the start counts as absent, which is sound because it must then be absent at the end.

**The same mistake elsewhere.** `export` shares the fix. `list` and the library's `scan` still read each key at its own moment, as their manual says.

## Tests

On real processes, with two groups and a liar, exports added up under transfers and puts, also during a rotation and while a group was added. Against servers of 0.2.0 they succeeded under puts and failed under transfers.

`crates/quorate/tests/bulk/snapshots.rs` takes copies under transfers and ordered puts, with two groups and a liar in each. It also commits transactions while an export waits on a full pipe, and between two runs of a job.
`hostile/holds.rs` has the hold's limits, and four mutants named `snapshot-*` cover the rules of the lists. The older tests of resuming now make a group refuse holds, since only such a job resumes.

An independent tester of the fix, a model, found that every snapshot needed the clocks to agree, though no key had a deadline. The reading's error now counts only at the first deadline.
`a_copy_needs_the_clocks_to_agree_only_if_a_key_has_a_deadline` failed before that.

## Cost

`bench/bulk` ran three times on each build, alternately, on 32 cores and without link-time optimisation. It had a million keys of 300 B, and ten servers with three liars.

| | Before | After |
|---|---|---|
| Export, seconds | 3.95, 3.58, 3.55 | 6.54, 6.35, 6.24 |
| Backup, seconds | 3.87, 3.29, 3.54 | 5.94, 5.95, 5.90 |
| Export, MiB of memory | 140, 128, 124 | 574, 625, 506 |
| Backup, MiB of memory | 295, 314, 317 | 639, 625, 527 |
| Plain puts, thousands a second | 151, 191, 183 | 196, 191, 187 |
| Plain gets, thousands a second | 962, 1,190, 1,131 | 1,058, 1,106, 961 |

A snapshot also needs a temporary file as large as the data. What holds cost live writers was not measured apart from the backup's other load.

## What is left

- **A copy that is no snapshot can still be torn between plain writes.** It says so when it is made, but the backup does not record it. The signed manifest would need a new format.
- **The table is in memory, so snapshots stop at 25 million records.** That limit was chosen by arithmetic, and nothing near it was run. A larger namespace can't be copied while it has transactions. To lift it,
  sort the first round on disk as `Roll` does, keep in memory only the ids that later pages name, and count the distinct sets of witnesses so that a round need not look at every row.
- **The simulator never asks for a hold,** and does not run the rounds, which use threads. They would have to move into the core for that.
- A stolen credential can use up the namespace's holds, or ask for them at different times on different replicas. A busy namespace's backups are then no snapshots until it is revoked.

## Rejected

- **Checking the status records alone.** A wallet would never get a backup.
- **Scanning first, and taking a snapshot only if a transaction commits.** That keeps resuming and bounded memory for most jobs, but leaves plain writes torn.
- **Noticing changes by the feeds' cursors alone.** The first design shows how a partial write escapes that.
