# A backup held half of a transaction

**Found by** the developers, who admitted it in the manual, and shown on the real programs by an independent tester of the known limits, a model.

**How it showed.** Fifty accounts held 50,000 beside 20,000 other keys, and four clients made transfers. All twelve backups and exports exited with 0, and restored as 49,955 to 50,081.

**Cause.** The scan got each key at its own moment. Replicas keep no old versions, so no later read can go back to one instant. Plain writes were torn in the same way: a copy could have a write and lack one that was saved before it began.

## The first fix

`quorate-client/src/cut/` builds the rounds and the hold of [the first design](../backups-as-snapshots.md), and docs/protocol.md has its rules. It differs from that design, so the design's model does not cover it.

- **It has no marks, and the get is unchanged.** A copy is confirmed if 2f+1 lists showed one fingerprint before its get, and 2f+1 show it again in the last round. The get can then have found nothing else.
- **Every other id is got again, and compared by version.** The first design rejected equal fingerprints because only repair makes honest members agree. A second get settles a disputed id without their agreeing. That also covers records on which they may never agree, such as a revoked writer's partial write.
- **The hold stops only `Write`.** Repair and write-backs spread only what was written before, so they come to an end by themselves. It needs f+1 honest holders.
- **The rest after a hold is nine times its length,** and not ten seconds, so that backups can follow each other.
- **Nothing is written before the copy is whole.** It waits in an encrypted temporary file. So the formats of backups and exports are unchanged, and a pipe gets a snapshot too. The price is that a snapshot can't resume.

That fix kept a table of every id in memory, and stopped at 25 million records. Past that, beside servers of 0.2.0, or when it could not catch up, the command scanned as before between two
readings of the 256 status records, and failed if they differed. Such a copy split no transaction, but could still mix the times of plain writes, and nothing in it said so.

## The second fix

**A copy is now a snapshot, or the command fails.** The scan is gone from `backup` and `export`, and so is their resuming, which only that scan used. Rounds need no hold to be safe, so beside servers of 0.2.0
a namespace that pauses for a moment gets a snapshot too. One that never pauses gets none from this release until the servers are upgraded.

**The table is on disk** (`cut/table.rs`). Each round sorts what was listed with the scan's external sort, judges those ids in order, and writes them as a new run. Three things keep a late round short, however large the table is:

- Each run notes which blocks have rows with which *support*, which is the set of members that bore out the row's copy. A round reopens only the rows whose support lacks a quorum among its own finished lists.
- An id that 2f+1 members list anew is not looked up in the long runs. It simply counts as changed. Otherwise each write would cost a random read of a table that no cache holds.
- A page waits while its member has listed far more in the round than the honest ones, and is not needed. Otherwise a liar could spend every hold on lookups.

**A long job survives faults.** It tries a failed get or list again for as long as it had worked. A new map makes every list begin again, but the copies stay, since a fingerprint names one record in any group.
Only a decree starts it again, at most five times. A member that restarts may list everything again. Before, its earlier pages counted against the listing's limit for good.
Rounds that stop getting shorter widen the window of gets, so that a busy cluster's writers don't outrun them.

**A round weighs its wait against the gets that it spares.** An independent tester, a model, put one honest server 150 ms away, beside a liar that listed nothing. Each round waited only 100 ms for the fourth list,
so every id was disputed in every round. It now waits as long as the rows at risk would take to get. That tester's case still gets every key twice, and took about a minute for 100,000 keys.

**Holds rest by credential.** A thief could use up the namespace's holds, which would now have left it with no backup. That takes three stolen credentials now, and three can hold writes for three seconds in ten.

The same tester found [a renewed key left out](snapshot-omits-a-renewed-key.md) and [a write without a transaction that preceded it](snapshot-lacks-an-earlier-transaction.md).

**The same mistake elsewhere.** `export` shares the fix. `list` and the library's `scan` still read each key at its own moment, as their manual says.

## Tests

On real processes, with two groups and a liar, exports added up under transfers and puts, also during a rotation and while a group was added. A tester's checker passed 89 exports under transfers and chains of writes, with kills, pauses, reboots, wiped disks, changes of servers, rotations, a liar and a rolling upgrade.

`crates/quorate/tests/bulk/snapshots.rs` takes copies under transfers and ordered puts, with two groups and a liar in each. It also writes while an export waits on a full pipe, with and without old servers.
`quorate-client/tests/library/snapshots.rs` copies with room for 200 ids in memory, and injects writes, restarts, a new map and lost gets between rounds. `cut/table/tests.rs` compares the table with a model of the lists.
`hostile/holds.rs` has the hold's limits. The mutants named `snapshot-*` and `hold-*` cover the safety rules. The tests of resumed exports and backups became tests that a second run keeps nothing of the first.

An independent tester of the fix, a model, found that every snapshot needed the clocks to agree, though no key had a deadline. The reading's error now counts only at the first deadline.
`a_copy_needs_the_clocks_to_agree_only_if_a_key_has_a_deadline` failed before that.

## Cost

For the first fix, `bench/bulk` ran three times on each build, alternately, on 32 cores and without link-time optimisation. It had a million keys of 300 B, and ten servers with three liars.

| | Before | After |
|---|---|---|
| Export, seconds | 3.95, 3.58, 3.55 | 6.54, 6.35, 6.24 |
| Backup, seconds | 3.87, 3.29, 3.54 | 5.94, 5.95, 5.90 |
| Export, MiB of memory | 140, 128, 124 | 574, 625, 506 |
| Backup, MiB of memory | 295, 314, 317 | 639, 625, 527 |
| Plain puts, thousands a second | 151, 191, 183 | 196, 191, 187 |
| Plain gets, thousands a second | 962, 1,190, 1,131 | 1,058, 1,106, 961 |

A snapshot also needs a temporary file as large as the data. What holds cost live writers was not measured apart from the backup's other load.

The second fix was timed in the same way, together with the other fixes of that day. The two runs near 20 s fit the first round's wait for a liar's unfinished list, which is 10 µs a record. That was not traced.

| | Before | After |
|---|---|---|
| Export, seconds | 10.32, 7.16, 6.63 | 11.81, 7.68, 19.63 |
| Backup, seconds | 8.15, 7.58, 7.67 | 9.11, 19.92, 8.99 |
| Export, MiB of memory | 491, 500, 507 | 216, 239, 234 |
| Backup, MiB of memory | 647, 638, 634 | 283, 232, 279 |
| Import, seconds | 12.61, 13.41, 11.63 | 13.67, 13.30, 13.09 |
| Plain puts, thousands a second | 127, 145, 161 | 154, 157, 149 |
| Plain gets, thousands a second | 956, 921, 878 | 772, 825, 857 |

These single runs had four servers, the load and the export on four shared cores:

| Records | Load | Export | Memory |
|---|---|---|---|
| 3 million | None | 37 s | 200 MiB |
| 3.6 million | 10,000 puts a second | 132 s, in 10 rounds | 246 MiB |
| 4.9 million | As many puts as it could take | Stopped after some minutes, in its second round | |
| 500,000 | As many puts as it could take, 64,000 a second | 37 s, in 16 rounds. The longest pause in writes was 1.02 s | 197 MiB |
| 550,000 | 256 transfers in flight | 17 s, in 6 rounds | 205 MiB |

## What is left

- **Nothing larger than five million records was run,** for lack of disk. The manual's figures for billions are arithmetic.
- **A namespace that is written faster than one process can read it gets no backup.** Only old versions on the replicas would lift that.
- **An interrupted job starts anew,** which costs hours at two billion keys.
- **A group of over 64 members gets no backup,** since a set of members is one word.
- **The simulator never asks for a hold,** and does not run the rounds, which use threads. They would have to move into the core for that.
- **A stolen credential can hold writes on each replica for one second in ten,** until it is revoked. The manual promises backups with a reader's credential, and a replica can't tell a backup from a thief.
  A role for holds would be a new kind of credential.

## Why those stay limits

An instant's copy of keys that keep changing needs either their old versions or a pause in the writes. Replicas keep no old versions, and 0.2.0's can't pause. So a backup must fail where a pause of a second is not enough,
and whoever may ask for a pause may ask in vain. A reader can't decide a crashed transaction, since that takes a write. In each case the command fails, and makes no wrong copy.
`known_issue_a_namespace_that_changes_in_every_round_gets_no_copy` shows the first.

The pause is also the likely reason why 1 to 3% of a heavy load of `MSET`s failed during each export, and up to 19% of transactions on hot keys beside exports that ran back to back. A hold may take one second of a gateway's 1.5,
and a transaction that is held keeps its locks. That was not traced or run again. A shorter hold would fail more backups, and a longer timeout for held writes would let them outlive their callers.

## Rejected

- **Checking the status records alone.** A wallet would never get a backup.
- **Scanning first, and taking a snapshot only if a transaction commits.** That keeps resuming and bounded memory for most jobs, but leaves plain writes torn.
- **Noticing changes by the feeds' cursors alone.** The first design shows how a partial write escapes that.
- **Marking a torn copy in its manifest.** `restore` would have to refuse it, which is no better than failing early, or take a new option. An export has no manifest.
- **A B-tree from a library for the table.** Every write that the backup follows would cost a random read and write.
- **Keeping the first pass on disk, and all later changes in memory.** The first pass over two billion keys takes hours, in which hundreds of millions can change.
