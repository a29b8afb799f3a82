# Updates made the reserve take the whole disk

Independent testers of disk faults and of upgrades, both models, found this. It needs no fault.

## How it showed

The group refused every commit of every namespace, through restarts and an eviction, after any of these:

- 20 MB of keys on 96 MiB disks were overwritten by pipelined updates. The reserve went from 9 MiB to all the free space.
- On full disks, one 1 MB key was updated, one command at a time.
- A namespace that 0.1.0 had stopped with 64 MiB of abandoned proposals was upgraded, on 512 MiB disks.

## The cause

Open proposals are notes, and a segment's checkpoint repeats every note. A segment's limit was eight times its checkpoint, and the reserve's part for
compaction was 1.25 times the limit. Essential commits had to leave that part whole. So once the disk could not hold ten checkpoints, no commit could
close a proposal, and the checkpoint could never shrink.

## The fix

- The part for compaction is what compaction must write: the current records of the fullest segment, and one checkpoint. It shrinks again with them.
- Essential commits must leave only what the reserve has already found room for. A higher need waits for free space.
- The limit follows the notes as they are now, not as they were at the last checkpoint.
- A new segment waits while there is no room for a long checkpoint. The frame goes into the old one, and may be what shortens the notes.

Three more faults lay on the same path. A reserve file that was too long was never cut back at a start, so a stuck store would have stayed stuck. A draft of a
segment that ran out of space kept the space that it had taken. And the checkpoint that an upgrade or a salvage must write could draw only on the part for
essential commits, which a long one does not fit in.

Stores were wedged with the programs of 0.2.0, by the first two triggers, and then opened with this build. Deletes, gets and updates of every key were
done within 1.2 s, with no operator.

## What the first fix got wrong

A second tester, also a model, filled small disks with pipelined updates of 3 KB to 1 MB, and all six random runs got stuck. The limit on proposals in
[the rotation's entry](rotation-refused-on-full-disks.md) removed most of that. The rest was compaction losing its own room.

| Fault | Fix |
|---|---|
| Beside a 1 MB proposal, new checkpoints took more than a victim's garbage freed | A move must gain after its checkpoints. Dead checkpoints count as garbage |
| What a move had spent counted as room that the reserve had found | Only held space counts, and a loss comes out of compaction's part |
| It began a move that it could not finish, which freed nothing | A victim must fit in the reserve, and essential commits must leave it that room |

Five of those six runs passed before the last of these changes. The sixth passed after it, as did three new ones, and three on stores that 0.2.0 had loaded.

## What is left

The smallest part for essential commits was 4 MiB, and a value may have 1 MiB. When that sixth run failed, one member had lost its room, and another held
two such proposals with no room to accept either again. The namespace then took no update. A later tester repeated it with no member out, and [that entry](open-proposals-jam-full-disks.md) has the fix.

A disk that 0.1.0 filled has no reserve at all. [Its own entry](full-disk-of-the-first-release.md) has that case.

## What was rejected

| Idea | Why not |
|---|---|
| Keep proposals out of checkpoints | Retiring a segment could then lose a chosen one |
| Keep them out of the limit | With 64 MiB of notes that stay, every 4 MiB of records would cost a 64 MiB checkpoint |
| Let essential commits take all that a long segment adds to the reserve | Compaction could then never move that segment |

## What it costs

The store keeps a running sum of its notes' lengths, and sizes the reserve ten times a second. The reserve can still pass 4% of the records, by
one checkpoint and the records of one long segment.

These are operations in 5 s, from three alternating runs of `quorate-lab bench --keys 50000` on 32 cores. They cover the first fix and that of
[read errors](read-errors-destroy-intact-data.md), and not the later changes. The ranges overlap, and the median of puts is 5% lower.

| Workload | Before | After |
|---|---|---|
| `put-uniform` | 346,896, 357,774, 331,704 | 359,829, 329,566, 317,659 |
| `swap-uniform`, its swaps | 131,346, 152,678, 142,250 | 154,940, 142,341, 128,142 |

## Tests

`space::long_notes` in the store's tests, and `space::full_disks` in `crates/quorate/tests/commands` on real processes.
