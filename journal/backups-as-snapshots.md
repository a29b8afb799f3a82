# Backups as snapshots: the first design

This entry has the first design, and what the code lacked for it in 0.2.0. [What was built](bugs/backup-holds-half-of-a-transaction.md) keeps its rounds and its hold, and has no marks.

## The problem

Transactions do not mend a backup. Fifty accounts held 50,000 in all, beside 20,000 other keys, on ten servers with three liars. Four clients made transfers with `MULTI`, and six backups were
taken meanwhile. They restored as 50,015, 49,964, 50,042, 49,913, 49,954 and 49,988, and the live total was still 50,000. Without the other keys, ten backups of ten added up, probably because all fifty gets
then leave together. A test of this design therefore needs a scan that lasts.

## The design

The backup works in *rounds*. A round reads each member's feed, with fingerprints, from where the last round stopped. An entry that differs from the backup's copy
*marks* that member for that id, and the backup gets each id that has fewer than 2f+1 unmarked members. A round with nothing to get is the last. At its start,
every copy was saved on 2f+1 members and 2f+1 had nothing higher, which is what makes a get linearizable, here for all keys at one instant.

Under steady writes no round is empty, so the backup asks replicas for a *hold*: they put off the namespace's other writes for up to 500 ms. A hold is not stored, and safety does not
rest on it. One that lapses, or whose backup is killed, costs a retry. A namespace may have one in ten seconds, so a reader can be allowed to ask.

Each of these rules needs a mutant:

1. The last round begins after the last get has ended.
2. It is one round for all groups.
3. An id needs 2f+1 unmarked members.
4. A list counts only at the end of its feed, and a cursor only in the incarnation that issued it.
5. A mark lasts until that member is seen at or below the copy.
6. Each copy is saved on 2f+1 members.
7. An intent is resolved by the backup's own copy of its status record, and never by the live one.

A completed rotation that drops tombstones must also restart the backup, since a delete may go before it is listed.

## What the code has, and lacks

| Piece | State |
|---|---|
| Listing | `Request::List` gives fingerprints, and takes a cursor that names its incarnation. `listing::Listing` asks for none, covers one group, and drops its cursors when it ends |
| The get | `Success` has no fingerprint, and does not say who answered at or below it. `rules::read::decide` takes the lowest safe record, and the backup needs the highest authentic one. `Sequel` resolves intents by live status records, so the backup needs an operation that skips it |
| The hold | Nothing. `replica/session/inbound.rs` already puts off requests until a commit, and is the place for it. The backup's own write-backs must pass, and they come on other sessions than its lists |
| Copies and marks | They need a table on disk. A scan's memory is bounded today, and `Roll` only sorts ids once |
| Replacing a copy | Done. An [incremental backup's index](incremental-backups.md) names the lines that count, so a later round can add a line and leave the earlier one out |
| Resuming | The checkpoint must keep the cursors and the marks |
| The simulator | `sim/lister.rs` runs real listings, and the bank's history takes a read of many keys. Nothing joins the two |

## Shortcuts that fail on paper

- **Note the cursors, scan as today, and chase only what changes.** That would need no table of every key. But a partial write may be on f honest members before the cursors, and be
  missed by the scan's get. It is later saved by one more honest member and f liars, so only one list shows it, and a round can end without that list. The marks from before the scan are needed.
- **Clear a mark only when the fingerprints are equal, and leave the get as it is.** This is safe. With f liars marking everything, though, every honest member must hold the same record,
  and only repair brings that about for a write which the hold cut in two. An idle follower pulls every 500 ms, which is the whole hold.
- **Use a transaction's `snapshot`.** It takes names, and can't know of a key that is created meanwhile.

## Holds, memory and temporary files, as built

The command first reads the namespace into encrypted temporary files, and then rereads what has changed until nothing has. To catch up, it asks the servers
for a *hold*, during which the namespace's writes wait. A hold ends when the command has caught up, or after one second. If keys are expiring, it lasts 100 ms longer, plus the difference between the command's clock and the servers'. Its credential can begin the next only
after nine times as long, and only three credentials of a namespace can take turns. A write that is held may reach its timeout, above all a transaction that also waits for a lock. Gets are not held, though one that meets an unfinished transaction may wait for it.

A snapshot reads all groups at once, and writes nothing until it has caught up. It needs about 300 MB of memory, and up to 250 MB more for each billion records.
Its temporary files take the size of the namespace's data and of what is written meanwhile, and 300 B for each record. If a group's members list their ids in different orders, they take up to 55 B a record more for each member. They go in `TMPDIR` if you set it, or else beside the output,
or in `/tmp` for a pipe. A new map makes it list every id again, and a rotation makes it read every key again. `QUORATE_LOG=quorate_client::cut=debug` shows its progress.

Other jobs read up to four groups at once. Listing a group of 500 million keys takes at least four minutes before the first key comes, and a new map starts that pass again.
Beyond 900,000 ids, the client sorts them in temporary files, which take from 24 B an id to that much for each member. Point `TMPDIR` at a disk with room for them.
A job slows down when the cluster is busy or its link is slow. `bench/bulk` measures these commands.

## The rounds, as built

The code is `cut/` in `quorate-client`, and `replica/session/holds.rs`. A member's *feed* is the list of its keys in the order of its log.

A backup works in rounds. A round reads each member's feed, with fingerprints, from where the last round stopped. A list counts only
once a request of that round has reached the feed's end, and only in the member's latest incarnation. An id's copy is *confirmed* if 2f+1 lists
showed one record, or none, before the copy's get, and 2f+1 show the same now. The round gets every other id again. These gets take any current write, even an undecided one, so they need no writer. [Those are followed](bugs/copy-holds-a-refused-write.md) once the hold ends.
If none finds a newer write than was copied, every copy was current when the round began. A round covers all groups, and begins after the last one's gets have ended.

Intents are resolved by the copied status records, so a transaction that was open at that instant is absent. But one that has validated its keys precedes
every later write to them, and may yet commit. So the backup ends its hold, and follows each open transaction that has all of its locks, and whose premises no longer hold in the copy (`composite/cut.rs`).
The copy gains one that commits. One that stays open for half a timeout counts as crashed, and a writer's backup aborts it. If a decision has left no trace, the rounds go on.
Deadlines are judged by the time just before the last round began. Under a hold, that is the last reading of the clocks plus the time since.

Writes leave a feed unlisted when the map changes or they are dropped. So a list begins again under a new map, and when its member's horizon passes the watermark at which it last ended.

What each member listed for each id is on disk, in sorted runs. A round reads only the ids that were listed in it, and those that other members than its own had confirmed.

`Hold` has a replica put off a namespace's `Write` requests for up to a second, or until 64 MiB of them wait.
It is not stored, and safety does not rest on it. It only makes a round without changes likely.
