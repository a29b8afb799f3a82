# A careless operator on real files

## Problem

Release 2c4042e passed the simulator and the chaos runs, and could still lose a saved write to one mistake of its
operator's. The simulator has since gained some such mistakes, but its disk is a map in memory and its operator is a model. It can't
see a wrong file, a wrong error message or a race between two commands. So `quorate-lab chaos --careless` makes the mistakes with the
real binaries.

All figures are from test builds, on a 32-core machine that other work kept busy.

## Why the earlier tests missed these faults

| What the tests assumed | What it hid |
|---|---|
| A disk goes wrong by itself: a bit flips, a file ends early, or the whole store is older | A file that is sound, and is another store's or from another time. Checksums pass it |
| A fault is undone by waiting | A fault that the operator undoes, such as a volume mounted late. Nothing checked that intact data can come back, or that an error's advice works |
| Every newcomer has a fresh key, and there is one operator's directory and one owner's file | A key with two lives, and every race between commands |
| A job that exits with 0 and is not disturbed again has done its work | A resumed job that trusted its checkpoint |
| Random faults will line up sooner or later | On loopback nearly every write reaches every replica, and repair fills any gap within a second. A replica that has forgotten a write is then outvoted. [Chaos missed a broken merge](chaos.md#does-it-have-teeth) for the same reason |

## Design

**It directs the schedule.** Before each slip with a disk it saves writes while f honest members are down, and afterwards reads with only
those, the liars and the victim running. The other choice was to open each store and compare it with the certificates. That was not built: a
relisted server fills its gaps from the feeds a moment later, so its store looks right by the time that anyone opens it. A read also judges
what users get, and will outlive the store's format.

**Slips come one at a time, and without the other faults.** A bare quorum needs every other member to be in a known state. Overlapping them
would also make it hard to know that an honest copy is left, and so whether a wrong answer is a fault. The simulator overlaps its slips.

**The liars are `amnesiac`.** They vote for every write, keep none, and deny every key, so they always back a forgetful replica. With `mixed`
a run stalled, rightly: the liar had signed a new incarnation, and could not merge while f members were down.

**It mends only by what it is told.** It reads the last line of a server that exits, and moves out the files that are named. A message with no
advice that it knows fails the run. So the wording of an error is under test, and a change to it may need a change here.

## What it found

Both were in code that already had the fixes for these kinds of mistake, and both showed in the first run of their slip.

| Fault | How it showed | Fix |
|---|---|---|
| The advice stripped an intact store | With a peer's files copied in, the error named whichever format file sorted first. That was the store's own. With it gone, each of the store's segments was called another store's, and last the server refused what was left, with no advice. Done to a whole group, that loses data | A store's identity starts with its server's key. A file is called foreign only if that is certain, and otherwise the error says that the store can't tell |
| Two directories split a group for good | Both confirmed that their map was the newest, both signed, and each reached two of four replicas first. Each directory then told the operator to go on in the other. It happened in the second race | See below |

The test for racing directories had signed the loser's map offline, so one side always had every server.

### Two commands that sign at once

| Option | Verdict |
|---|---|
| Let a replica leave a rival map for a later one | A liar that kept a losing map could move honest replicas back, and maps would need a new format |
| Offer a map to the servers in a fixed order, and stop at the first rival | Both maps are signed by then. A liar that is early in the order gets both, and can hand them to different peers |
| Choose each map by Paxos, as [decrees are](rival-decrees.md) | The operator has no namespace, and a change must be possible in a group that can't write |
| **Each replica gives a lock to one operator's session, and `apply` signs only with 2f+1 of them** | Chosen. The loser never signs |

The lock is in memory and ends with its session, so a killed command leaves nothing to clean up. Any two sets of 2f+1 share an honest member.
With several groups, each command could have a group of its own, so one also stands back if f+1 of any group refuse it. Commands that
split the locks give them back, and try again after a random pause. With the lock, 140 races in four runs left no server on a
rival map. They covered f = 1, f = 3 and three groups.

It does not cover a command that is killed between signing its map and handing it out. The manual still says to sign from one directory.

### Signing without a quorum, or without a network

`--assume-newest` first skipped the locks together with the quorum, so two such commands forked a group whose live servers both could reach.

| Rule under `--assume-newest` | Verdict |
|---|---|
| Sign with the locks of most servers that answer | One liar and one honest server are a tie, so the liar blocks its own replacement |
| Sign only if no server refuses | The same, with any number of honest servers |
| **Sign if no server refuses, or if at most f of each group have refused for 10 s** | Chosen. A rival that has a lock hands out its map within milliseconds, and the waiting command then learns it. A liar costs 10 s a map |

Every later map of a change takes the locks again by that rule, since a replica that restarts forgets its lock. Two commands that reach no
honest server in common can still fork. That is inherent, and the flag's help says so.

An offline machine can see no lock, and once two rival maps are signed a liar can hand out either. Two ways to narrow that were rejected
without being built. A directory could notice that it is a copy, by its inode, but a snapshot keeps that, and the original would go on signing
unasked. The online machine could look for a rival before it hands a map out, but replicas pass a map on at once, so that would only help
in a partition, where it sees nothing. So `cluster sign` needs `--only-signer`, and refuses with the risk.

## Does it have teeth?

| Fix taken out | Slip | Result |
|---|---|---|
| The refusal of removed keys, and the replica's check of its id | `relist-swapped` | A lost write in the clients' history, in five of five runs at f = 1 and one at f = 3. Each took at most 3 s at f = 1 |
| The same | `relist-replaced` | No wrong answer, in five runs. It fails only because `apply` took the key |
| The replica's check alone | `relist-swapped` | A lost write in one run of one, by the directory that lacks the earlier maps |
| The store's checks of a segment's identity, salt and contents | `peers-segment` | A lost write or a forked update in five of five runs at f = 1 and one at f = 3 |

The first and last are the mutants `removed-key-listed-again` and `peers-segment-loaded`.

## What it does not try

- Slips outside the first group, or two at once.
- A restore of every disk, which is outside the threat model. `commands/rotation/restores.rs` does that across a rotation.
- Stores of the format `log-1`.
- A backup with more than one part. Its backups are small, so a kill seldom leaves a part to cut. `bulk/resuming.rs` directs those cases.
- The same ambiguous files in every store of a group. The advice is then to start each on an empty directory and keep the old one, and
  the operator has to find the strays itself.

## Locks and reservations, as built

Two different maps for one epoch split the cluster, because a server that has one refuses all that follow the other. So `apply` takes a lock on 2f+1
servers of every group before it signs, and a command in another copy of the directory waits. If the holder's machine dies, the lock ends after about a minute.

Those servers also *reserve* the epoch for the command's draft, on their disks. If that command dies, the next one signs the same map, from whichever directory it runs. If it had meant to sign another, it
then stops, so that you can check the list and apply again.

A draft that begins, alters or ends a switch may no longer be safe, so a command that meant to sign another map signs nothing, and prints the draft's server list. Repeat the interrupted command with that list.
Or add `--assume-newest` to pass over the draft, but only if no other directory has signed it. The servers then keep both drafts, and agree to neither. So if that command is interrupted too, run it again in the same directory.

With `--assume-newest`, the lock and the reservation cover only the servers that answer.
A server that loses its disk regains the reservation as it merges. If its peers hold different drafts, it agrees to none, so go on in the directory that signed, or add `--assume-newest` if none did.
If `status` shows servers as `forked`, discard the directory whose map lost, and replace any server that took that map.

## Each of a client's files, when it is the wrong one

| File | Belongs to | If it is foreign | If it is old or repeated | If it is cut short |
|---|---|---|---|---|
| Credential, owner's file | A cluster and a namespace, by the operator's signature | Refused with another cluster's map | Replicas refuse a credential that is revoked or has expired | Refused |
| Configuration | Whatever its map and credential name | Refused if those two disagree | Nothing in it ages | Refused if a required key or a part of a string is missing |
| Map | A cluster and an epoch, by the operator's signature | Refused | The client learns newer ones from the replicas | Refused |
| Map cache | The same | Ignored | Ignored unless it descends from the map | Ignored |
| Certificate, proof | A cluster, an epoch and a record. It encloses that epoch's map | `verify` exits with 1, as it does if the enclosed map was changed | Stays valid, for the version that it names. A proof about a vote of release 0.2.0 or earlier is refused, since it [can't name an incarnation](../docs/threat-model.md#audits) | Refused |
| Certificate log | Each line is a certificate or a map | `audit` skips the line, and exits with 2 if none is left | A repeated line counts once | The torn line is skipped |
| `OWNER_FILE.issued` | Each line names a namespace and a key | The line is ignored | A key that it lacks needs `--unlisted` | The torn line is ignored |
| Checkpoint | A kind of job, a cluster and a namespace | Refused | An export or backup always [starts anew](../crates/quorate/README.md#resuming). An import stops if its work is gone | An export or backup starts anew, and an import stops. Refused if too little is left to show its kind |
| `FILE.partial` | Its checkpoint, by its name | Refused if it is a link, another user's or readable by others | The export starts anew | The export starts anew |
| Export | Nothing, so it imports anywhere | | The last line of a key wins | [Refused](../docs/backup.md#json-lines) |
| A backup's part or index | The manifest and the inventory, by its hash | `restore` stops, and `backup` refuses the base. A full backup restores without its index | The same | The same |
| A backup's inventory, which lists its files for [incremental backups](../crates/quorate/README.md#restore-points) | The credential, by its signature, and a backup key | `backup` refuses the base | Refused unless its files are there | Refused |
| A backup's manifest | Its age key and its [signer](../docs/backup.md#who-signed) | Refused under another key or signer | `restore` says when the backup was made | Refused |
