# Listing keys when servers lie

## Problem

A backup that silently lacks a key is worse than none. The storage trait has no ordered index,
so the only way to enumerate a store is its change feed, which is in order of writing.

## Options

These were compared on paper; only the last was built.

| Option | Why not, or why |
|---|---|
| One replica's list | A liar omits what it likes |
| Ids that f+1 of 2f+1 lists share | A saved key may be on just one honest replica among those that answer |
| Read every id as it arrives | Needs a set of all ids seen to avoid repeats, and can't resume |
| A sorted index at each replica, merged like sorted runs | One pass and constant client memory, but every write would pay for an index that only backups use |
| The union of 2f+1 feeds, a range of slots at a time | Costs writes nothing. Chosen |

The price is one pass over the feeds for each million ids of a group. If namespaces of hundreds of millions of keys
need routine backups, the sorted index, or spilling lists to the client's disk, is the next thing to try.

## What liars can still do, and the bound on each

- **Pad a list.** A false id can't be told from a key that only one honest lister has, so it must be read. Each member's
  list is capped, and the client prefers the shortest 2f+1 lists, waiting a while if one is far above the median.
- **Shrink the range.** A list over the cap gives up its highest slots. The first idea was to cut at an exact id, which wastes
  nothing, but a liar could then pack a million ids at the start of the range and make each pass advance by almost nothing. Cutting at slots
  bounds the passes at 4,096.
- **Never finish.** Nobody waits for it unless the quorum needs it. While more than f members are still sending, one is
  honest, so the pass goes on. After that the rest get eight times as long again.

The replica keeps each session's place in the feed, so a client can't name a position: it learns nothing of the feed's
offsets, and can't make the store read from the middle of a record.

## Backups

An age stream can't be appended to, so one file could not resume. A backup is a directory of parts and a manifest instead.
