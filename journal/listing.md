# Listing keys when servers lie

## Problem

A backup that silently lacks a key is worse than none. The only way to enumerate a store is its change feed, which is in
order of writing: the index holds secret hashes and no keys.

The first version kept a million ids from each member in memory, and gave up the highest slots when a list outgrew that. Each
further million cost another pass over every feed. At 500 million keys that is about 480 passes, by arithmetic. Nothing that
size was run.

## Options

Only the last two were built. The others were compared on paper.

| Option | Why not, or why |
|---|---|
| One replica's list | A liar omits what it likes |
| Ids that f+1 of 2f+1 lists share | A saved key may be on just one honest replica among those that answer |
| Read every id as it arrives | Needs a set of all ids seen to avoid repeats, and can't resume |
| A sorted index at each replica | One pass and constant client memory, but every write would pay for it, and 16 more bytes a key break the 40 B budget |
| The replica sorts its feed on demand | Any reader could fill a server's disk |
| The union of 2f+1 feeds, a range of slots at a time | Quadratic. Removed |
| One pass, sorted on the client's disk | Linear but for the merges, and costs writes nothing. Chosen |

The client notes who listed each id in one bit a member. Members list the same ids at about the same time, so a table in front of
the files removes most repeats. Files are merged as sorted runs. Splitting them by slot would be simpler, but a liar could
put all its false ids in one slot, which then would not fit in memory.

## Dropping false ids without reading them

The first version picked the 2f+1 shortest lists and read their union. A liar's list of the right length, all false, was picked,
and cost a read for each id. The bits allow a better rule with the same proof: leave out an id if *any* 2f+1 finished lists lack
it. Once the honest lists are all in, no false id is read, so the pass waits a quarter longer for stragglers.

## Bounding the disk

With no cap on a list, a liar could fill the disk. The shortest of the f+1 longest lists is no longer than an honest one, so
nobody is asked for more while it is an eighth and 65,536 ids beyond that. Ids sent before a restart count too, or a liar would
restart for ever. Two things were wrong in the first draft, and both were found by reasoning:

- An honest list can be about f+1 times that length, when its peers are behind. So once f or fewer are still sending and there is no
  quorum, the bound grows with time, up to nine times.
- The deadline for the last f members began whenever f or fewer were sending. Honest members that are held back don't send,
  so a long pass with one server down could have failed after 40 s. It now counts from the last growth of that f+1-th list.

## Keeping out of the way

A replica used to serve pages as fast as they were asked for, one to a round trip. That is too fast on loopback, and at 65 ms gives
31,000 ids a second, which writes could outrun for ever. It now reads a page a millisecond and puts up to 16 in a reply. It
keeps each session's place in the feed, so a client can't name a position, or make the store read from the middle of a record.

Merging files can take seconds, and a replica drops a session that is left unread for five. So one thread talks and another sorts.

## Evidence

The simulator lists throughout three seeds in ten. 4,000 seeds finished 7,043 passes, met 1,456 new maps in the middle of one, and
left out 5,838 ids that a quorum lacked, with no saved key missed. Seeds caught four of the six mutants, the slowest at seed 302.
Unit tests catch the other two, which were not tried against seeds. [Bulk speed](bulk-speed.md) has the timings.

## Backups

An age stream can't be appended to, so one file could not resume. A backup is a directory of parts and a manifest instead.

## Bounds and figures of the bulk commands

| A liar's list | What happens |
|---|---|
| Has false ids | None is read once every honest list has finished. The client waits for those a quarter as long again as the pass has taken, or at least the timeout if a finished list looks padded. Otherwise each false id costs one read |
| Is endless | It is not asked for more once it is an eighth and 65,536 ids ahead of the shortest of the f+1 longest lists |
| Is endless or slow, and the quorum needs it | It may grow to nine times that bound. After eight times as long again, the listing fails and names the server |

A server sees that a credential listed its namespace, and then read each id. `quorate-lab sim` lists under all its faults, and
checks that no saved key is missed.

### Cost

Groups are listed and read one after another, each with one pass over its members' feeds. A new map starts that pass again.

| Resource | Use |
|---|---|
| A replica's time | All listings together get a page of 2,048 records a millisecond. Pages with no record of the namespace are skipped. A pass over 500 million takes at least 4 minutes, before the first key comes |
| The client's memory | 900,000 ids (`Scan::max_ids` in the library), and about 16 MiB of values in flight. A backup or restore also holds up to three parts |
| The client's disk | Beyond that many ids, unnamed files in `$TMPDIR`, which is checked at the start. Without that variable they go beside the backup or export, or to `/tmp` for a listing or a stream. They take 20 B an id if the members' feeds are in the same order, and at worst 20 B for each member. Don't let that directory be in memory for a large namespace |
| Threads and sessions | A job of over 4,096 keys opens up to four more clients |
| Operations in flight | 256, and as many more as add a quarter and 3 ms to their latency (10 ms for puts), up to 32,768 or half of `max_in_flight`. So a job fills a long round trip, and slows down when the cluster is busy |

### Speed

`SIZES=200000 DURATION=2 bench/bulk`: ten replicas with three `mixed` liars and the command, all on one 32-core machine and one disk,
with 300 B values. Every record was checked. Each figure is from one run, and the machine's speed varies: plain gets from four
processes ran at 681,000 a second in this run and at up to 1,225,000 in others, and plain puts at 164,000 and up to 201,000.

| Command | Keys | Keys a second | Of the plain rate | Client's peak MiB | First key, s |
|---|---|---|---|---|---|
| `import` | 200,000 | 169,000 | 1.03 | 188 | |
| `restore` | 200,000 | 135,000 | 0.82 | 316 | |
| `export` | 200,000 | 282,000 | 0.41 | 122 | 0.16 |
| | 600,000 | 390,000 | | 150 | 0.48 |
| | 3,000,000, of 8 B | 430,000 | | 125 | 1.9 |
| `backup` | 200,000 | 174,000 | 0.26 | 250 | |
| | 600,000 | 382,000 | | 290 | |

Imports run near the cluster's speed, and exports at under two thirds of it. Time is linear in the keys as far as it was measured,
and nothing larger was run. Under 20,000 wallet operations a second, a listing raised the p99 of gets from 1.7 to 4.8 ms, of
puts from 3.9 to 5.8, and of swaps from 6.3 to 6.8. [Keys](../docs/keys.md) has the figures for rotation.
