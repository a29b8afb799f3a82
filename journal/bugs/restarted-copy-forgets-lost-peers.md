# A rebuilt peer and a liar released a restored group

**Found by** a second reader, a model. It was never released. The author of the fix found the case of a new server.

## How it showed

A group is restored from copied files, and nobody marks them. One member has no copy, and rebuilds from the others. A copy then restarts. The rebuilt member and a liar are now f+1 peers that seem to have kept their disks,
so the copy serves, before `cluster restore` has outranked the erased writes.

A server that replaced a dead member did the same with no restart, since it had never shown itself as lost.

## Cause

[The guard](two-old-disks-wait-for-an-operator.md) had each copy remember, in memory, which peers it had seen as lost. But only the rebuilt server knows for sure where its data came from.

## Fix

A lost disk, or a new server that takes over its first slots, becomes a copy itself if it has listed the facts of f+1 members that were copies. It stores that in a note, in no later commit than the one that lets it vote.
It is then held and released like any unmarked copy.

- **It can't miss a restored group.** A merge lists 2f+1 voters, or every member with at most f lost. Either way f+1 of them are honest and not lost. In a restored group those are all copies.
- **Liars alone can't cause it,** since they are at most f.
- **A salvage can pass it,** if at most f members have copies. The others are then a quorum by themselves, as they were before, and the salvage has begun an era.

The memory of lost peers is gone. A witness is now a peer that voted and was no copy when its facts were listed, and is none now. A peer that the operator has released is listed again, so its eras come first.
That is what a restart already allowed.

| Option | Why not |
|---|---|
| Each copy stores which peers it has seen as lost | It misses a peer that was rebuilt while the copy was down, and a new server |
| Every lost disk counts as a copy until it has f+1 witnesses | Each salvage would end with a group that serves nobody |
| The rebuilt server serves, and only says that it is no witness | It needs another flag, and after enough replacements such servers are a quorum |

The first version had a bug, which its author found by reading. A lost member that the operator released in mid-merge still had its peers' old listings, and became a copy again.
After a salvage that could hold a whole group, although `cluster restore` had succeeded. A release now ends the rule for that process, and a restart lists the peers anew. `members_that_are_released_during_their_salvage_stay_released` failed before that.

## Cost

One new note, which exists only while such a server is held. A moved server no longer waits for the operator just because a peer was rebuilt from intact disks meanwhile.

## Tests

These three failed before the fix: `no_restart_lets_a_peer_that_was_rebuilt_from_copies_release_them`, `a_peer_that_was_rebuilt_from_intact_disks_releases_a_moved_server`, and on real processes `a_server_that_joins_unmarked_copies_waits_with_them`.
The mutants are `rebuilt-peer-releases-a-copy`, `restart-forgets-the-copies` and `newcomer-releases-a-copy`, and each was caught. The simulator makes no unmarked copy that shows, so its sweeps say little here.
