# Merging: pull to the feed's end, not to a fence position

## The problem

The first design had a peer answer a fence with its feed position, and the newcomer pull up to there. But a log that
reclaims space moves records, and an overwrite drops the old entry. Either puts a key *past* the fence position, where
a merge that stops there never looks.

## Options

- Pin the feed's contents at the fence position. That needs snapshots in the store, and a liar could pin them for ever.
- Keep superseded entries until every merge ends. The same.
- **Pull until a page reaches the feed's current end.** A key that moves goes to the end, so when the cursor is at the
  end, every key has been listed at its version at the fence or later. Chosen: it needs nothing from the store, and
  repair, recovery and slot moves all become one mechanism, the *pass*.

The follower must outrun the writers. A page covers 2,048 records, so at a 65 ms round trip and two trips a page it
outruns about 15,000 writes a second, against 10,000 in the target deployment. That margin is calculated, not measured.

## Things that only showed up in writing it down

- The store moves records between commits, and the marker covers only commits. A rollback that lost only moves would go
  unnoticed, and the positions would be reused. So a cursor is never issued past the end of the last commit.
- A new owner can adopt a slot, be counted by the operator, lose its disk, and recover from group mates that have not
  adopted yet. The operator then settles, and it would serve a slot that it never merged. So a replica keeps the set
  of slots that it has merged, and recovers again if a map gives it one outside that set.
- A newcomer can't skip its first merge on the ground that it has no duties yet. Its map may be old. It asks its future
  group, which would show it the later one.
- Nine feeds at 36 bytes an entry are 324 bytes for every write, far over the 15% allowed for repair. In the steady
  state a page held only fingerprints, checked against a set of those seen lately. That was still too dear: see
  repair-receipts.md.
