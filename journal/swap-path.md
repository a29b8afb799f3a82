# The swap's path

## Problem

An uncontended compare-and-swap cost about 330 µs of CPU over all processes, four to five puts. A prototype with the same cryptography and fsyncs costs 34.
The profile had no peak. Each key had its own prepare, promise and base message to each of ten replicas, and its value was sent and hashed twice. The acceptor searched
two B-trees with 56-byte keys about ten times. Each proposal was copied, given a Merkle path, and logged as a note of its own, which a second note deleted.

## What each change gains

One build had a switch to turn off each short cut alone. The load was a get and then a swap on 300,000 uniform keys, 8,192 in flight, with ten replicas on eight cores
and three liars that only duplicate replies. Two such clusters ran at once on a machine that did nothing else. There were six runs of each.

| Without | Operations a CPU-second: median, and range | µs more for a get and a swap |
|---|---|---|
| Nothing | 13,500 (11,100 to 14,900) | 148 in all |
| Accepts that stay in their batch, under one note | 9,900 (8,900 to 10,800) | 55 |
| Prepares in a column | 10,800 (9,500 to 11,800) | 37 |
| Prefetching the acceptor's entries | 12,500 (11,400 to 13,900) | 12, inside the range |
| Stores that leave the value out | 12,500 (11,600 to 13,100) | 12, inside the range. Clients send about 40% fewer bytes |
| Logging accepts at all, which is unsafe | 15,300 (14,400 to 16,300) | 17 less |

Replacing the trees with hash tables, and moving the base's digest into the accept, have no switch and were not measured alone.

## Prepares in a column

| Option for a key that is not free | Why, or why not |
|---|---|
| Queue it, and send its promise later under a follow-up id | The lookup would have to outlive its keys, to pass on late columns and follow-ups |
| **Give no answer and change nothing. The client asks again alone, under the same ballot** | Chosen. A key's first collision costs a round trip, and its next instances go alone at once |

The prepares are a lookup of their own, in the same packet as the gets. A third column in one lookup would have needed a flag for each read, since reads are sorted by who gives their values.

A client whose ceiling is new does not use the column. The replicas would have to log the ceiling first, so every key would be refused and a lone swap would take a round more.

## Accepts in their batch

A batch that stays in memory for its proposals can pin far more than they are charged for. Three rules bound that. A batch stays only if its proposals are charged for a quarter of it.
After 2 s, or 32 MiB of later batches, its open proposals are copied out. And the values that a store leaves out are copied from the accept, because the first version kept
slices: 256 small ones could each have pinned a megabyte. Rereading the code found that, and no test did.

Keeping only the stamp of a superseded proposal would save most of that memory. A pursuer would then need the successor's signed header, and so would a slot's new owners. It was not built.

## Logging the value once

The last row is the most that this could gain: 17 µs of 148, with no accept logged at all. A record that pointed into its accept's note would make a cold read two, and compaction would
have to keep notes alive for records. Deleted notes are also the cheapest garbage there is. So the value is logged twice.

## What is left

Against the release, with three liars that run every attack in turn, a swap alone went from 328 to 140 µs, which is 2.3 times where the target was 4. It is 2.5 puts. The profile is flat again: copies
are 5% and SHA-256 5%, the store's threads 19%, clients 12%, and the acceptor about 7%. The two fsynced rounds each cost about a put, so a swap can't reach 81 µs before a put reaches 36.

## Members that are catching up

Under the mixed attack, servers sent 6 KB for each swap, and index lookups for repair topped the profile. A table of the bytes between each pair of processes showed why: clients sent the three liars nothing.
Each liar's real replica had taken its own made-up incarnation for the sign of a lost disk. Clients then left it out, so it had to fetch every live write from its peers, and at saturation
it never finished. An honest replica that reboots under full load is in the same place. The liars were also not lying to clients for most of such a run, in the release too.

Clients now copy their batches to such a member, and it stores the records without a vote. Peers' traffic to each liar fell from about 80 MB to 12 MB or less in 3.5 s, for as long as that liar
did not drop writes itself. A put fell from 104 to 70 µs in one pair of runs on a busy machine. Six short pairs on a quiet machine gave 17,600 against 16,700 a CPU-second, which is inside their range.
Those ended about 15 s after the start and shared one disk between two clusters, so the gain in CPU is not established.

Each live write used to add 10 µs to repair's share, so that a member could outrun the writers by fetching. Liars could spend that at every honest member. It is now 1 µs, except while the map is changing.
