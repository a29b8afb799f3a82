# Restore points

## The problem

A backup of 0.4.1 was one [snapshot](backups-as-snapshots.md) of the whole namespace, in temporary files. At 0.1 to 8 million keys it ran at 39,000 to 64,000 keys a second, with 423 B of temporary files a key. That makes 5 to 17 hours and 2 TB at two billion keys, and a kill kept nothing.
An [incremental one](incremental-backups.md) read every key too. A restore kept 17 B a key in memory, and a second run first read all that the first had written. The change stream could not fill in: replaying it balanced the books at 233 of 3,462 places.

## The design

It is FoundationDB's: ranges that are no snapshot, and a log that makes them one.

| Term | Meaning |
|---|---|
| Floor | For each slot, a watermark that 2f+1 members have claimed |
| Mark | A floor, the last restore or salvage, and the keys that may hold intents |
| Step | The keys that may have changed since the last step's mark, as they were at one instant, and a new mark |
| Range | A plain scan of some slots, which began after some step |
| Point | A step that names ranges for every slot, all of which ended before it began |

A key that no step since its range has given was unchanged from before that scan until the point. Any other has its record in the last step that gave it. So a step always outranks a range, and no versions are compared.

A step is a snapshot's rounds, on lists that leave out the tops below the floor. One process runs them for all groups.

| Rule | Without it |
|---|---|
| A floor needs 2f+1 claims, so every later quorum has an honest member that had reached it | A write below the floor is chosen just after a scan's get, and no list shows it |
| A mark names each key whose copy is an intent. The first names the keys in the status records | An old lock commits with no write of its key |
| An intent brings in its status record, its receipt and its premises | They are unchanged, so they read as absent |
| A list counts only if its member's ripe horizon is not above the floor. If f+1 are, or a group has been restored, the next step builds on none | A dropped or erased key stays for ever |
| A write below the floor is no change | A liar lists another old key in each round |
| A step skips a write that the last gave only if it has the same fingerprint | With equal contents, a key goes from A to B and back, and a range keeps B |
| Steps run while the ranges are copied | A copy that outlasts the grace is useless |
| Pages are stored as keys, and joined by the restore | A sweep deletes one after its head was read. This also makes an append cost only its pages |
| A step keeps deadlines that have passed | Each hold lasts 100 ms longer while keys expire |

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Who follows the changes? | Each shard its own slots, or the first for all | The first. One quiet round must cover all groups, and shards that share only a directory can't agree on one within 250 ms |
| What finds the changes? | The stream's tracker, new rounds in memory, or the snapshot's rounds | The last, whose rules for undecided writes and overtaken transactions were paid for in bugs |
| Do the rounds run between points? | All the time, or anew for each | Anew, so resuming is the same code as going on, and memory does not grow. The price is a burst of gets, and reading the last 10 to 15 s twice |
| How is a floor chosen? | By all but f of one round's lists, as in [the first attempt](tuning-after-0.4.0.md), or by 2f+1 claims | The latter. The former holds only for that round's gets, so each recent key had to be named in the mark, and another process's scan could not rely on it. Liars can hold this one down while an honest member is out, which only makes steps longer |
| Are there steps that are no snapshots? | They would spare the holds before the first point | No. They would need their own rules for undecided writes. A step that misses its hold is not written |
| How do shards agree? | Locks, or files that never replace one another | The latter, since `flock` on a directory is local to each client of NFS |
| What does a second `backup DIR` do? | Add a point, or refuse as before | It refuses without `--follow`. A script that is run again after a disaster must not change what `restore DIR` gives |
| How does a restore compare? | A keyed sum for each slot, or a table on disk | The table, at about 100 B a key. A sum can't tell a subset from a foreign key, name the keys to delete, or allow for keys that expire meanwhile |
| What is a restore's shard? | Some parts, or some slots of the target | Slots, so that each can delete and check alone. In another namespace every shard therefore reads the whole backup |

## The format

`bulk/backup/format.rs` defines it, and `tests/fixtures/points` pins it. Steps and ranges are signed and not encrypted, since `backup` has only the public key and must read them. They show times, sizes, counts and the ids of locked keys, which every server sees too.
Each step has the hash of the last, and a point those of its ranges, so no file can be swapped for one from a copy of the directory. Deleting the newest steps does not show.

Every name has a step's number. Pruning writes a step that names the first point, and then deletes each name below that point's oldest range, which takes what killed runs left too. A survey goes back from the last step for as long as the files are there,
and slots with no range in that stretch are copied. The first copy, resuming, a gap and a lost file are therefore one case.

## What was measured

These are single runs of a development build. Four servers, of which one was a `mixed` liar, the command and the load shared four cores of a machine whose load was over 100. Values had 8 B, and the stores were in memory.
So the rates say little, and only the memory and the first keys can be compared between the sizes.

| | 200,000 keys | 2,000,000 keys |
|---|---|---|
| The first key of `list`, and of `changes` | 0.25 s, 0.26 s | 0.15 s, 0.24 s |
| A backup, and its peak memory | 3.1 s, 142 MB | 19.8 s, 195 MB |
| One that was killed after 8 s | Not run | Kept 37 of 86 MB, and ended in 8.0 s more |
| `--follow --every 10s` beside 5,000 puts a second | 139 MB, no point skipped | 128 MB, no point skipped |
| A put's p99 without it, and with it | 38 and 31 ms | 22 and 21 ms |
| A restore of 157,000 keys more, which gave the same export | 13 s, 180 MB | 158 s, 190 MB |
| The import, for comparison | 9 s | 137 s |

In two steps under that load, the first round read about 60,000 keys in 0.9 s, and the rounds from the third on took under 50 ms in all.

Another run recorded 18,164 payments by a script, with a long list for each payer, keys that expired, a `mixed` liar and a grace of 20 s. A reader's backup added a point every 3 s through its own kill, a server's kill, an added group, a rotation and a pause that outlasted the grace.
It skipped none. Fifteen of its 43 points were restored. In each, the balances and the lists agreed with the payments that it held, and those included all that had been confirmed before its time and none that began after it.

## Wrong guesses

- **That a test of an old status record needed one wait for the watermark.** Its mutant survived until the test waited twice, probably because a commit that is sent again takes a ballot ahead of the clocks.
- **That a group would refuse to serve between the copying back of its disks and `cluster restore`.** On unmarked copies it serves, and a backup that follows adds points which still have the erased writes. It copies every key again once the restore is declared.

## What is left of the plan

- **Speed** has [its own entry](speed-of-backups.md). A kill in a restore's last check repeats that check.
- **Exports** to a pipe still need a temporary copy. [Their entry](exports.md) says why.
- **`changes`** gives [only an append's elements](appends-in-the-stream.md) on the command line, and not in the library.
- **A rotation** [can be overtaken](overtaking-a-rotation.md), and has no `--shard`. A step stores a key again when a rotation rewrites it.
- **A new credential** needs a new directory. Each file names its signer, so the format allows a chain to change hands.
- **The simulator** runs no backup.
