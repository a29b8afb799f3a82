# Mending a damaged block

## The problem

One flipped bit made a replica count its disk as lost. It stopped voting, read its whole store to salvage it, and listed every
peer's feed from the start. To mend 4 records it read 950 of its 1,043 MB. At 500 million keys that is over half an hour with
the group one short, for each bad sector.

Yet the store knows exactly what it has lost. A segment's summary lists each block's keys and fingerprints under checksums of
its own, and the index has the fingerprints too.

## The design

A record that can't be read is still *held*, in the sense that matters for votes: the replica knows its fingerprint, and never
claims a lower one. So storing the same record again takes nothing back, and needs no quorum and no fence. One peer is enough,
and a liar can't substitute another record. The proof is checked too, since a fingerprint does not cover it.

| Question | Options | Chosen, and why |
|---|---|---|
| Who refuses the key? | A set in the replica that each request consults, or the store failing each read | The store. Every path that reads is then right by default, and the hot path has no test to make |
| Is the damage recorded on disk? | A note, or nothing | Nothing. After a restart the key is merely undiscovered again, as it was before the first read |
| A peer has a different record, and it is not sure to be higher | Keep the best one in memory, or skip it | Skip it, as repair does for lack of room. A record kept in memory would be lost in a crash, with the cursor already past it |
| Nobody has the fingerprint | Fence and merge while voting on the other keys, or stop voting for a short merge | Stop voting: see below |

## When nobody has the record

This happens if the record was never saved, or if an update replaced it everywhere else. The replica can't tell which, since it has
lost the version. It may have voted for the record, and it may have dropped proposals that the record superseded. That is all
that a lost disk means, for those keys. So it takes the lost disk's path, with its overrides and its count of lost members, and keeps
its cursors. The merge then costs the facts, the feeds since the last repair, and one fetch of the discarded keys from each peer.

Voting on the other keys throughout was designed and not built. A replica must not vote in a new incarnation until 2f peers have
recorded it, so there would still be a pause. It would also need a second tally, with its own overrides, for changes of the map, and for
blackouts. Its one gain is that f silent members can't turn the pause into a stall. Most of that gain comes more cheaply: the replica gives up only once
2f+1 peers have just answered. With f members down it goes on voting, and only those keys wait. Liars can still answer and
then fall silent, which stalls the group as it would after a reboot.

Waiting for 2f+1 can deadlock, though. A dead member's replacement must merge from this replica, which is not counted until it is
mended. So while a merge or a change of the map is under way, 2f answers are enough.

## Traps

Each has a mutant. The first four were found on paper.

- **The cursors are past the key.** A saved record may lie under the lost one, in a part of the feed that was taken in long ago. So
  the discarded keys are a note on disk, and each pass of the merge fetches them.
- **The store shows a commit before the replica hears of it.** With the discard in the commit that ends voting, the replica would
  say "absent" as a voter for a moment. The discard goes in the next commit.
- **The acceptor remembers the dropped proposal as superseded,** and would not take it from a peer again.
- **A new owner may have had the record from the old owners,** so it must adopt its slots again.
- **An honest peer was called a liar.** It listed a key, discarded the record, and answered the fetch with nothing. Seed 1680 of the
  first sweep found this. A lost peer is no longer held to its listing.

A discard need not be durable. If the record or an older one comes back after a restart, that is the same as a write that arrived late.
This spares the log a kind of entry, and the simulator's disk does bring such records back.

"No merge or listing counts it as finished" is stricter than safety needs. The feed still lists the key, and a fetch of it is
refused, which already keeps a merge that lacks the record from ending. The stricter rule costs two lines, and is easier to state.
It holds up only the listings of the damaged namespace.

Two mutants of the discard first escaped their schedules. A cursor passes a record only once its peer has made one more commit, so the
schedules' merges had met the record in the feed anyway.

## On real processes

`bench/worn-group` ran ten replicas with three `mixed` liars, 400,000 aged and cold keys in two namespaces, and 60,000 operations a second.
It flipped a bit in each of 20 segments of one replica, and then replaced another. No operation failed, and every answer checked.
The replica found 13 damaged records, and never stopped voting.

| Phase | Seconds | Operations a second | Median of each second's p99, ms |
|---|---|---|---|
| Steady | 6 | 60,127 | 103 |
| Bits flipped | 6 | 60,140 | 81 |
| Replacement | 17 | 59,961 | 136 |

That is one run, with everything on six cores of a busy machine, so the latencies mean little. A record that nobody has was tried only in the simulator.

## What is left

A batch of writes is refused whole if one of its records must be compared with an unreadable one, and [its client then splits it](bugs/unreadable-record-fails-its-batch.md). A put whose clock is past
the segment's bound needs no comparison, and mends the key.
