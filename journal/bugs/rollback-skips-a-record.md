# A rollback makes followers in mid-pass skip a record

## Found

Two independent testers, both models, found it on real processes. With one liar and one old disk, a saved key read as absent. With no liar, two old disks while a
group was added lost 10 to 12 of 20 saved balances for good, and `apply` and `status --strict` both succeeded.

## Cause

A record that is overwritten or compacted moves to the end of its feed. A follower in mid-pass passes its old place, and counts on meeting it later. A rollback moves it
back behind the cursor. The peer resumed at the lower of the cursor and its restored feed's end, which is right only for a cursor at which a pass has ended.

## Fix

A bookmark now also has the end of the last whole pass, and the peer's process in which the cursor holds. Each page already names that process, as the issuer of its count of
facts. When it changes, the follower drops the page and returns to the end of its last whole pass. The wire is unchanged, so this also works against a peer of 0.2.0.

Bookmarks of earlier releases are deleted unread, since they may be in mid-pass or past a skipped record. So the first start lists each peer's feed again, and brings any
skipped record that a peer still has. A follower that still runs 0.2.0 keeps the bug.

| Rejected | Why |
|---|---|
| A longer cursor on the wire | It needs a new version, and does nothing beside older peers |
| Going back when the peer's incarnation changes | A rollback that undoes only a compaction keeps the marker and the incarnation |
| Going back in each new session | A link that breaks often would never finish a long feed |

Clients' listings do not have the mistake across incarnations: they start again in a new one.

## Cost

One listing of each feed at the upgrade, and of the pass in hand when a peer restarts. Records that are already held are not fetched again. Earlier releases can't read the new note.

## Tests

`a_follower_in_mid_pass_gets_a_write_that_a_rollback_moves_back` runs in memory, and `a_follower_in_mid_pass_gets_a_write_that_an_old_disk_moves_back` on real processes. Both failed
before the fix.

## Why the simulator missed it

Its feeds have a few records, so few rollbacks met a pass. And it judged only disks, so a record that any other peer brought hid the skip. The check `Repaired` now judges each cursor
against what its follower was ever sent. That alone did not find the old code in a minute of seeds. A trap does: it cuts a new follower off from all peers but one, moves that peer's records, and rolls it
back in mid-pass. The mutant `cursor-outlives-a-rollback` then fails about one seed in 1,500.
