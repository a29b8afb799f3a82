# A write of an erased era replaced later puts

The author of the eras' commands, a model, found it by porting a test of 0.3.0. It was never released.

## How it showed

`namespace rotate` was paused, and the disks were restored from before it began. A client then put 10,000 keys, before anybody had run `cluster restore`. When the rotation went on, the keys that it had had in flight went back to their
old values. That happened in 23 of 30 runs on three busy cores.

## Cause

The restore had erased the rotation's era, so the puts were in the first. The rotation's client offered its charter, and sent its last batch again. A replica accepts a ballot that it never promised, and this one
outranked every put by its era alone. A restart refuses everything under the ceiling, but the restored ceiling was of the first era too.

## Fix

A replica begins a new era's counters where the last era's ceiling had got to, or at its own clock if that is lower. The batch is then preempted, and its keys are read again. The clock keeps a thief from using up the next era's ballots too.

| Rejected | Why |
|---|---|
| Send a write only in the sessions of its prepare, as 0.3.0 did for carries | Every write in flight at a lost connection would have to recover its outcome |
| Refuse an accept that was never promised | Members that a lookup skipped could not vote |

## Through a liar

A liar could still show such a write and its charter to a client, which then built on it. That lost a write which had been saved after the restore, on any key, until `cluster restore` had finished.

A client now calls no write current that outranks a decided one by its era alone, if the decided one has the later counter and is not in its trail. Without a restore that takes a counter which was ahead of the clocks, since a new era's counters begin
where the last one's had got to. A counter that is still over a minute ahead is ignored, so a thief's can't block a key. The rule only withholds a candidate, so it can make no answer wrong.

| Rejected | Why |
|---|---|
| A restored group serves no old top until the restore's era is complete | Before the command, no member knows of the restore. After it, the era can need a writer to decide keys |
| A member disowns the writes of an era that is dated before its last reboot, and that its disk did not know | It needs a stored time and a right clock. A liar beats it by showing the write to the last member that merges |
| A member that is shown such an era stops serving until the operator comes | A power cut during a rotation would stop the namespace, and the later write has been saved by then |

Two cases remained, and the manual asked the operator to keep clients away until the command had finished.

- **The key has not been written since.** The erased write then looks like one of unknown outcome that takes effect late.
- **Too few members show the later write as decided,** since an honest one lacks it, or has rebooted and copied the erased one. Say that A holds the later write, B the erased one, C neither, and D is silent. With a restore, A, D and the liar B saved A's.
  With none, B, D and the liar C saved B's, and A took a write that was never chosen, from a client that had not heard of the era. The answers are the same, and the client must do without D.

## Marked copies

Both need a group that serves before it knows of the restore. So the step that emptied each runtime directory is now `quorate mark-restored`, which also leaves a file beside the store. Two rules follow.

1. **A marked server answers no client** until `cluster restore` releases it, which it does once that server has every namespace's new era on disk. Every later write is then in an era above the erased ones.
   Nor does it give slots to another group meanwhile, which would serve them.
2. **Until a member has seen 2f+1 horizons in that era, it shows clients its older tops as copies,** and lists nothing. A copy decides nothing, so a writer's get makes an identity write in the new era, and a reader waits.
   One honest member that shows more proves that f+1 honest horizons are above every erased write, and no such write can be current again.

So whatever a client sees first of a key stays. A liar can still have an erased write be that first value. Its disk is then just a later copy, and an honest later copy must be taken, since it may have the only trace of a saved write.
`an_erased_write_returns_on_an_untouched_key_of_marked_copies` shows it, and [a second reader](../what-no-design-prevents.md) has moved it to the threat model.

| Rejected | Why |
|---|---|
| Any new recovery lifts the mark | After a second restore, a liar shows the first one's, which the second erased. Only the operator's live session is fresh without a clock |
| Serve nobody until the era is complete | Where copies differ, it needs a writer |
| Rule 1 alone | A get returns the copy's value, and a liar then has an update build on the erased write |
| A member ends rule 2 at its own horizon | It and f liars then decide the value, while 2f others still agree with the erased write |
| Hold every group that has wholly rebooted | Each power cut would need a person |

The release names the operator's epoch, and a member refuses it under an older map. So a restored group can no longer take writes of keys that it has given away, whatever its `map_file` says.

Rule 2 needs one stored flag. It is the last byte of a namespace's ledger, and a ledger of 0.4.0 that ends before it reads as having none. A first version added a plain field, and the stores of 0.4.0 no longer opened.

### Why the untouched key has no fix if a member lacks a copy

A second reader, a model, accepted this argument only for that case. With every copy there, a write that was saved before them has f+1 honest holders. [That case](#two-attempts-with-every-copy-there) is below.

A later attempt looked for a rule that refuses the erased write. Here are two histories of members A, B, C and D, in which B has no copy. A key has the old value V and a later write W.

| | W must stay | W is erased |
|---|---|---|
| When W was saved | Before every copy, by A, B and D | After every copy, by A, B and D |
| The liar | A, which starts on an earlier disk | D, which keeps its disk |
| What A, C and D show | V, V and W | V, V and W |

The disks are the same byte for byte, and so is every message. In the first history one liar and one lost disk are within the first promise, so W must be kept. It is then kept in the second too.
Only the time of the copies differs, and W's ballot and votes prove no time, since a writer's clock may be wrong. `a_restore_keeps_a_saved_write_that_only_one_copy_shows` builds those disks.

| Partial fix | Why not |
|---|---|
| If every member has a copy, refuse a write that f or fewer hold | It also erases the saved writes of an honest later copy, which are kept today. A merge would have to tell its own tops from those that it has copied, across restarts |
| Refuse older writes once the members have merged | The liar shows W during the merge instead |
| The operator gives the time of the copies | A fast clock then loses a write that was saved before them |

What returns is a write that a writer signed, before any client has seen the key, and whatever a client sees first stays.

### Two attempts with every copy there

A write that was saved before all the copies has f+1 honest tops at or above it, so a rule can refuse one that has fewer.
A fix needs two parts, since a liar can show its write during the merge or after it. Each was built as a one-line change with no test for the mark, and run against `hostile/restores.rs`.

| Attempt | What it fixed | What it broke |
|---|---|---|
| A client builds on an undecided write of an earlier era only if f+1 members hold it (`Known::is_signed`) | The known issue's test: the update finds the copies' value | The liar shows the write to the last member that merges, and falls silent. The key is then blocked while it stays silent: `a_write_that_one_restored_member_has_copied_from_a_liar_blocks_no_key` |
| Also, a merge from everyone takes a write with which 2f+1 agree (`rules::pass::find`) | A write that only one disk shows to that merge is refused | The same disks come from an honest member whose copy was made last, and its saved write is destroyed: `a_restore_keeps_a_saved_write_that_only_the_latest_of_all_copies_shows` |

The second failure is inherent, since a liar that merely keeps its disk is such a member in every byte. The choice is between destroying the last copy of a saved write, and keeping a saved write that the operator expected to lose. Both attempts were taken out.

## Copies that nobody marked

An operator can forget the mark, or follow the manual of 0.4.0. So a server keeps a file, `birth`, which holds its own birth time. `cp`, `tar` and `rsync` can't keep that time, and a mismatch holds the server as the mark does.

The first version rejected this, since a move to larger disks would stop the group. But one copy among intact peers is only an old disk, which a merge mends. So an unmarked copy releases itself once it has merged and f+1 peers show that they have kept their disks.
[The count was 2f+1 at first](two-old-disks-wait-for-an-operator.md). A whole group that moves at once needs its `birth` files deleted.

| Rejected | Why |
|---|---|
| The inode's number | ext4 gives a freed number to the next file, and overlay and network file systems change numbers with no copy |
| The directory's birth time | A mount point outlives its contents |
| Count a missing or damaged `birth` as a copy | Every store of an earlier release lacks it, and two bad sectors would stop a group |
| Let `vouch` release a copy | `status` advises it for a rebooted group with a dead member, which is how a restored one looks |

What remains is an unmarked copy that keeps birth times or has none: a volume's snapshot, files written over their originals, or a copy that an earlier release made. Its disks, its markers and all that it hears are those of a group after a power cut, which must serve with no operator. The two cases above are then possible, and the threat model says so.
The client's rule stays, since it still protects the common case there.

## Tests and cost

`a_rotation_that_outlives_a_restore_overwrites_no_later_write` runs on real processes, and the mutant is `erased-era-reopens`. `on_unmarked_snapshots_a_write_of_an_erased_era_replaces_none_that_all_members_have` has the liar, and its mutant is `erased-era-replaces-a-later-write`. A client whose clock is slow is preempted once in each new era.

The other tests in `tests/hostile/restores.rs` cover the marks, with the mutants in `copies.toml`. Two of them were expected to fail. `marked_copies_serve_nobody_until_the_restores_command_even_after_a_restart` and `copied_files_with_their_old_map_take_no_write_until_the_restores_command` run the commands. Older tests of bare copies now delete `birth`, and so test snapshots. The simulator marks half of its restores.

Outside a restore, an answer costs one more test of a flag. In one, readers and listings wait for the comparison of every key, and each key that a writer reads meanwhile costs a write. While a member is declared faulty nobody endorses, so [the command ends the declaration](restore-beside-a-declared-member.md).
