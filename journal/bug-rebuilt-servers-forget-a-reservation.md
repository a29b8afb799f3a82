# Rebuilt servers forget a reservation

**Open. Found by** an independent tester of the operator's commands, a model.

## How it showed

While one server of four was down, `apply` was killed just after it had signed a map. Two others then lost their disks, and each was rebuilt before the next. A second directory signed another map for that epoch, with no flag.

## Cause

[The reservation](bug-killed-apply-lets-the-map-fork.md) is a local note that no merge copies. A rebuilt server votes again, but answers that the epoch is free.

## Why it is open

There was no time for a change to the merge, and none was tried. A fix would have a merge fetch its peers' drafts, in version 4 of the wire, and keep every genuine one, since a liar can show a draft that lost.

| Rejected | Why |
|---|---|
| Let one server's draft outweigh a free quorum | It does not help once every holder is rebuilt, and a liar could stop commands with a draft that never had a quorum |
| Have a rebuilt server refuse reservations until the next map | After f+1 rebuilds, every change would need `--assume-newest` |

An operator avoids the bug by signing from one directory, or by running an interrupted command again before any other directory signs.

## Cost

Nothing changed.

## Tests

`known_issue_rebuilt_servers_forget_a_reservation` in [forks.rs](../crates/quorate/tests/commands/forks.rs), on real processes, is expected to fail.
