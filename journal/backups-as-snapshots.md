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
