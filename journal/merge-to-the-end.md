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

The follower must outrun the writers. At a 65 ms round trip a page covers 16,384 records and takes about three trips, so it
outruns about 80,000 writes a second, against 10,000 in the target deployment. That margin is calculated, not measured.

## Feeds that lie

After a reboot a merge needs 2f+1 of 3f peers, so with f liars it needs one of those. A `false-feed` liar lists real keys under false
fingerprints, and keys that don't exist. The follower fetched each, slowed it to a trickle, and ended the pass at the first key that
it could not produce. Three of them kept a replica from ever voting.

| Option | Verdict |
|---|---|
| Count a peer that is caught lying as merged, since it could have shown an empty feed | Not built. It loses writes if an honest peer is ever taken for a liar, and the simulator has found such cases before |
| Convict by arithmetic: no more records can differ from their listing than the feed has grown | Not built. The same, and it rests on the order of two reads inside the store |
| Skip what it can't produce, and fetch the rest | Safe, but it fetches the whole backlog again from each liar |
| **Send the fingerprint that is held with each key, and take "nothing different" as an answer** | Chosen |

The choice convicts nobody, so it needs no list of what honest peers never do. A false entry costs a lookup on each side. With three such
liars, a replica that had missed a million writes voted after 17 s (repair-in-slices.md).

An **endless feed** can't be treated so. Let f liars finish at once with empty feeds, while f honest peers have long ones, and let a write be on
those 2f and on the lost disk. The replica must go on reading, and that looks the same as f endless feeds. The scripted liar's cursor stands
still, so a rule could catch it, but not the next liar, which counts upward. It is a way to stonewall.

## Three holes that stay

Each costs time or memory and no right answer, and the threat model lists them.

- **A lost incarnation.** Numbers from the clock would only make it rare, and cost the simulator its collisions.
- **A record whose writer's credential is lost.** Skipping it is unsafe for a merge: the peer may have voted "this or higher" for a lower write
  on the strength of it. Treating it as absent is unsafe too, since the index may have shown its fingerprint to a reader.
- **Proposals from a liar and a writer.** A cap for each peer would stall on an honest peer that took in as many in a merge of its own.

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
