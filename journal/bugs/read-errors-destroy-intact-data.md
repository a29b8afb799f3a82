# Read errors made replicas destroy intact data

An independent tester of disk faults, a model, found this with strace on real replicas.

## How it showed

Reads gave `EIO` on all four replicas, as on storage that they share. No byte on any disk changed.

| Errors | Outcome, after the `salvage` that `status` asked for |
|---|---|
| For half a second, during one get | 282 to 430 of 5,000 saved keys read as absent |
| During a start | All 5,000 were gone. Each log shrank from 17 MB to 16 KB within 2 s |

## The cause

The store had one error for "the bytes are wrong" and "the disk did not answer". One failed read marked a record for good, and compaction of its
segment marked hundreds more. Two seconds later the replica gave them up without another read. It counted a peer that refused its fetch, because of the same
errors, as a peer that lacked the record. At a start, unread bytes counted as zeros, so the open cut the newest segment to nothing and wrote an empty
summary over the others.

The simulator's disk has only damage that lasts, so no seed could show it.

## The fix

`Damaged::Unread` is an error of the disk, and nothing is cut, overwritten or deleted on its account.

- A thread reads such records again, and lifts their marks. The replica waits 30 s before it gives one up, and does not count refusals. If it does give
  one up, the segment's file is kept under a second name.
- An open fails at the first such error, and the replica tries again. That covers the other places with the mistake: the flag, the mark, trailers,
  summaries, first frames and the check of every block.
- An error in a summary in service reopens the store, with no damage flag and no merge.
- A bad sector fails for ever, and a replica must get past one unaided. After 10 s `rescue` copies each such file with zeros for its bad pages, and keeps
  the original. The open then sees plain checksum errors, so it needs no second way to salvage.
- `rescue` refuses if the first byte of most files can't be read, with the cache dropped. That is an outage, which it waits out.

## What the first fix got wrong

A second tester, also a model, broke the first `rescue` in four ways.

| Fault | Outcome | Fix |
|---|---|---|
| A quarter of all reads fail at random | Three tries took 1.6% of the pages for bad, and keys were lost | A page that fails and then works ends the rescue. So does a second pass that finds other pages |
| A bad sector in the format file | The kept file passed for a later format, and stopped every start | Kept files are ignored by name |
| Three bad sectors on a full disk | The kept files left no room for the third copy | A kept file then has holes, apart from the blocks round its bad pages |
| A bad sector in a summary | The flag went up though no record was lost | Only the newest segment raises it |

## What was rejected

| Idea | Why not |
|---|---|
| Fail the open for good | One bad sector would need an operator |
| Move the whole store aside, and start empty | One bad sector on each of two replicas would hide all their other records from a salvage |
| Never count a refusal, whatever the damage | Two replicas whose copies really have rotted would wait for each other for ever |
| Read again in compaction's thread | A bad sector can take seconds to fail, and compaction is what frees a full disk |

## What it costs

Reads and commits do no new work for it. A record on a bad sector that no peer has is unavailable on that replica for 30 s, where it was 2 s. If two
members of four have bad sectors under one record, and nobody else has it, they never give it up. Its key, and merges that need it, then wait for a put or a
new disk. A replica with a bad sector starts 10 s later, and reads its store once more.

Errors that hit the same pages for 10 s at a start, and spare most files, still pass for bad sectors. That is a limit. For any wait, a sector that is dead and one that will work a second later have given the same answers, and a replica must get past
the dead one unaided. On up to f members the mistake costs a merge. On more, the group stops as it does for that many damaged disks, and nothing is lost unless the operator salvages it. The kept files then have the bytes, but no command reads them back.
To do so at a later start was rejected: by then the store may have dropped those records by a rotation, an eviction or a change of the map, and a dropped record must never return.

## Tests

`system_calls::read_errors` in `crates/quorate/tests/commands` runs both triggers on real processes. `faults::read_errors` in the store's tests fails each
read of an open in turn, and covers the rest of the store's part. `read_errors` in the protocol's hostile tests has the rule on refusals, with the mutant
`refusal-counts-as-lacking`.

A later attempt is in [the store's unfinished fixes](../unfinished-fixes-of-the-store.md). The rescue is [now undone](../undoing-a-rescue.md) once the errors pass.
