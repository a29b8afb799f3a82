# Pinning a release's files

Each format had a fixture of its own, but nothing opened a whole cluster that an earlier build had written. A replica's notes, its
marker and the owner's files could all have changed unnoticed. `crates/quorate/tests/fixtures/make` now runs a release's binary and
archives what it leaves, in about 330 KB for two clusters.

**Addresses.** Maps are signed, and hold addresses. Listening on those would make parallel runs collide, and a lock would leave every
later run stuck behind one killed test's servers. A network namespace needs privileges. So the test moves the servers to a random
loopback address with `cluster apply`, which also shows that the operator can sign the next map. The servers still start on their stored map.

**Markers.** A marker counts only in the boot that wrote it, so the test writes this boot's id into it. The servers can't reach each
other before the move, and `apply` waits for voters, so the in-place case passes only if the old markers were accepted.

**Open proposals.** A gateway that is killed at a random moment may leave none. The script lengthens the delay before the kill until
every sixth key reads as absent and is then found set by an update. Looking closes a proposal, so the test uses the keys in between.

The stores have no sealed segment, which would take 4 MiB of ciphertext. The store's own fixture covers that.

## Release 0.2.0

Its two archives take 560 KB. One is the rotated group again. The other has what that release added: marks, deadlines, an expired value, a quota, a signed backup and an incremental one on top of it.
It also has the locks and status records of a gateway that was killed among 24 transactions. No command of that release shows a lock, so the test checks that the kill left both kinds: those of a transaction
that was answered, and those of one that never committed. If it did not, make the archive again.

The script's 40 kills of a 0.2.0 gateway left no sample of increments open, in either of two runs, so that release has no archive of open proposals.

## Releases 0.3.0 and 0.4.0

Each has archives that were killed amid a rotation, the replacement of a server, the addition of a group, and 24 transactions. 0.4.0 has two more. One is the rotated group.
The other is a group that was restored, dropped 100 keys and then grew, so it has a recovery's era, horizons and their certificates. It also has each kind of collection, a trimmed long list, and a cursor.

## Release 0.4.1

It has ten archives, of 4.6 MB in all. Six are those of 0.4.0 again. Its unfinished rotation also has a bookmark, and its restored group has an incremental backup, a copy of a long list, and collections with deadlines.

| New archive | What the release left |
|---|---|
| `marked` | Marked copies that have merged, before `cluster restore` |
| `restoring` | A restore's era that waits for a writer, since one copy has 20 keys more than the others |
| `recovered` | A restore that erased a rotation, the owner's repeat of it, and a salvage after two lost disks |
| `importing` | The checkpoint of an import that stopped at a bad line, and one with the versions of a begun batch |

The archives leave out each store's file `birth`, or their servers would know that they are copies.

The script used to stop a rotation by watching a left-out credential lose keys. In 0.4.1 that credential loses all of them at once, so the script now waits for the bookmark.

## What the earlier releases lacked

0.3.0 and 0.4.0 were built again for `importing` and `recovered`, and 0.4.0 for `restoring`. Their checkpoints had been tested only in hand-made copies of their formats.
Before 0.3.0 a checkpoint has no versions, and an import refuses it with the advice to start anew. Cursors came with 0.4.0, and incremental backups with 0.2.0.

## Release 0.5.0

It has the ten archives of 0.4.1 again, in 5.2 MB. Its recoveries close the namespace, so the script reopens it, and `restoring` is left closed.
