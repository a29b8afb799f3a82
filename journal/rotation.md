# Rotating a data key while a thief has liars on its side

This describes releases up to 0.3.0. [Eras](eras.md) have since replaced decrees, carries and checkpoints.

## Problem

Revoking a credential can't void its signatures, or the saved writes that it made would vanish. So a
liar can go on planting a thief's records. The cure is to rewrite every record under a new key and
then void the old ones, while clients keep running, and without breaking linearizability.

## Designs that fail

These were refuted on paper, and never built. Below, f = 1, X, Y and Z are honest, L
lies, and r' is r in the new generation.

**Rewrite by compare-and-swap.** The successor of b in the new generation outranks a later put p in
the old one. p is acknowledged, or even read, and then the successor lands and p is gone.

**Let the generation trail the version.** L gives a merging replica an old record with a huge
counter. It overwrites the valid one and is then voided, so the replica has silently lost a saved write.

**Let the generation lead, and upgrade a record in place**, keeping its counter, tag and step. This is
idempotent and seems to need no Paxos. It fails for updates:

1. A successor s of b is chosen by X, Z and L. Only L gets it as a record.
2. X gets an unsaved later put, and so in time drops its proposal on b.
3. The generation closes. One client reads Y, Z and L, and stores b', which at X replaces that put.
4. An update prepares with X, Y and L, sees b' and no proposal, and chooses another successor.
5. Meanwhile L has shown s to a second client, which stores s'. Two values have one version.

The cause is that upgrading moves X *down* its key's history, and an acceptor drops proposals on the
assumption that it never does. Sending a refused put again as its own upgrade has a like flaw: it can
outrank a saved old record that came after it. Each patch that was tried brought another case.

## What was built

A generation is a fresh register, and Paxos chooses its first value from the old one. Exactly one old
record survives, the acceptor is unchanged, and so is the probe, since any put outranks the carried
record. It also resets a counter that a thief has exhausted.

Three things came out of working it through:

- **No separate closing stage.** Installing "closed" everywhere before "open" would stop writes in
  between, and for good if the command were killed there. Treating the decree like an epoch, which
  clients offer and replicas answer under, makes one stage enough.
- **Merges leak.** X tells a carrier that it has nothing above r, loses its disk, and merges an
  unsaved higher record from L. With Z and L, which had it, that is a quorum, and a get returns a
  record that is about to be lost. So only replicas that have not merged since closing vouch for old
  records. That flag is in memory: a restart clears it too, which costs readers time and nothing else.
- **Signing ahead.** Replicas used to take any generation, so a thief could have outranked every
  future rotation. Now a generation counts only under a decree, and only for its members.

The price is in the writes that are in flight at the close. The client that carries the key knows
their fate. Another client has only the carried record's tag, which holds the old counter. That
settles a put unless the counters tie, but seldom an update, which then ends as unknown.

## Handing out the key

Reissuing credential files would have meant touching every client during an incident. Instead the
decree carries a sealed box for each member. The owner keeps no list of what it has issued, so the
command takes the list of those to keep: forgetting one locks out a friend, who can be added, while
forgetting one in a list of those to drop would leave a thief in.

## What the first version missed

- **Ceilings.** A thief's ceiling at the end of time would stop updates at every replica that restarts
  or merges. Ignoring it is not enough, since honest ballots may have been promised under it. But those
  all belong to the closed generation, so a replica drops such a ceiling and its promises as it closes.
  A huge ceiling that an honest client had signed, in following the thief's ballots, still stood, until
  [ceilings named their generation](ballots.md).
- **Bookmarks.** Repair passes over old records after the close, and its cursor moved on. A later
  merge resumed from there, and ended without a saved record. The simulator found it in 2 of 8,000
  seeds. Now the cursor on disk stays before the first such record until the rotation is complete.

The unknown outcome was looked at again, on paper, and stays. A tag that named the whole old stamp
would settle an update only if its own record or a rival's was carried, and not a successor of either,
and the first put of the new generation erases the tag. Replicas would have to keep the old
generation's proposals, and answer for a generation that they have closed.

[Bulk speed](bulk-speed.md) covers what a rotation costs. Later entries cover [restored disks](rotation-and-restores.md),
[two copies of the owner's file](rival-decrees.md) and [revoked writers](revoked-write-backs.md).

## Evidence

`quorate-lab sim --rotate --seeds 0..20000` passed, with 26,276 rotations completed. In those storms,
which crowd up to four clients onto a few keys, 5,121 writes ended as unknown because a rotation caught them.

Of the ten rotation mutants, seeds caught eight, the slowest at seed 7,035. The two that let an unsaved
old record resurface, by repair or by a merge, survived 8,000 seeds. Directed schedules now catch both
as violations of linearizability, which also confirms that the leak through merges is real.

## Speed as built

Each key costs a Paxos instance, and up to four groups are rotated at once. A rotation keeps few keys
in flight, so that other traffic does not queue behind it. That halves its speed, even on an idle
cluster. When other traffic saturates a group, it still takes about 2,000 keys a second there, as long as a
key takes under 128 ms. These figures are from one run of [`bench/bulk`](listing.md#speed), on one group with three
liars. The command took about 130 MiB.

| Keys | Other traffic | Keys a second | That traffic's p99 in ms: get, put, swap |
|---|---|---|---|
| 200,000 | None | 11,800 | |
| 200,000 | 20,000 ops/s | 11,700 | 5.0, 9.9, 18, over the first 10 of its 17 seconds |

That traffic's p99 is 1.5, 3.7 and 5.6 ms with no rotation. At this rate, a group of 500 million keys
would take about twelve hours.

## Checks

| What | Where |
|---|---|
| Rotations under all the simulator's faults, against a thief whom the liars help | `quorate-lab sim --rotate` |
| An unsaved old record that resurfaces | The directed schedules `old-record-repaired` and `old-record-merged` |
| Restored disks, with a liar that affirms or denies the carry | The directed schedules `restored-*` and `old-record-left-over` |
| A thief's record beside a lost checkpoint | The directed schedules `forged-*` and `thief-reaches-a-laggard` |
| That the simulator notices when a rule is broken | The rotation mutants in `mutants/rotation.toml` |
| Real processes: writes throughout, a killed command, restored disks, and two copies of the owner's file | `crates/quorate/tests/commands/rotation.rs` and `rotation/` |
