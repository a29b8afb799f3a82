# Open proposals jammed a namespace on full disks

An independent tester of the operator's tools, a model, found this. No server was down.

## How it showed

An import of values of 10 KB to 1 MB filled four disks. A rotation then carried about 1% of the keys, or exited with 3, and afterwards every `DEL` of the namespace
failed. A burst of same-size overwrites of 1 MB did the same. The [earlier fix](reserve-takes-the-whole-disk.md) had left this open for one member out.

`can-stop` also said no for every member of a full group, so the upgrade that was meant to free such a group could not begin.

## The causes

They were found by logging each replica's reserve, open proposals and segments while it was stuck.

1. Overwrites leave a little garbage in each of about 30 segments. Moving a segment costs a checkpoint, which repeats the open proposals. With two proposals of 100 KB open, no move gained anything.
   So the reserve could not recover until they were finished.
2. Finishing a proposal takes three members, and the members held different ones. To a member that had refused it, an adopted proposal was a new one, and new ones had spent the overdraft. Half of the reserve lay unused.
3. A refused batch stayed charged for its other items, which were never written.
4. Dead notes were reclaimed only if they were a tenth of a segment. Each proposal leaves one, so up to 1 MB of the 4 MiB was lost.
5. A record that closed a proposal had the room of a delete only in its writer's batch, and not as a write-back or in repair.
6. With values of 1 MB, a part of 4 MiB for essential commits is too small whatever the rules. Each member may hold another proposal, and each is written twice.

## The fix

| Where | Rule |
|---|---|
| Replica | A proposal that is open already, is adopted, or would halve its key needs only a quarter of the reserve to be left, and has its own overdraft below that. New large ones stop soon after half |
| Replica | A refused batch is charged nothing. A record that closes a proposal has the room of a delete, however it comes |
| Store | Once half of the part for essential commits is gone, any segment is moved whose dead notes outweigh a checkpoint |
| Store | A replica's part is 16 MiB, or an eighth of a smaller disk. A store that opens on a full disk counts only what it has found, so the reserve of 0.2.0 does not look three quarters spent |
| Rotation | After a failure it has 128 KiB in flight, and grows from there. It bears 30 refusals by full disks in a row, and 3 of other errors |
| `can-stop` | A full member is sound if more than f of its group are full. With fewer, stopping another could stop the writes that still succeed |

The first three rules ended the jam for 10 KB and 100 KB. With 1 MB both triggers still jammed until the part was larger.

## What was rejected

| Idea | Why not |
|---|---|
| Let small proposals past the limit on open ones | A prepare does not know the size, so large updates would be signed, and end as unknown. The large ones would still never be finished |
| Renew the overdraft as time passes | One tenant could then take the reserve down to its last sixteenth |
| Close proposals out of compaction's part | Compaction might then be unable to move any segment |

## What is left

On a disk of under 128 MiB the part is smaller, and values near 1 MiB could still need more room than it has. A script showed that in one of two runs on disks of 32 MiB.
That ended with [ballots](../serving-ballots.md), under which a write is stored once and needs no room to finish. `bursts_of_puts_do_not_jam_small_disks_as_those_fill` and
`deletes_go_on_after_bursts_of_large_overwrites_on_small_full_disks` keep both scenarios.

## Cost

A small store reserves 21 MiB, where it reserved 9. Nothing changed for a namespace that is not full, so no benchmark was run.

A rotation on full disks stays slow, since compaction rewrites a segment for each few values. In single runs of a debug build on four busy cores, with disks of 128 MiB,
it carried 16% of 1,031 keys of 100 KB in 40 s, and 28% of 105 keys of 1 MB in 25 s. Two rotations were given 110 s, and both ended at the first try: those 105 keys with one server down,
and 3,563 keys of 10 KB on disks of 48 MiB.

## Tests

The first three in [shares.rs](../../crates/quorate-member/tests/hostile/space/shares.rs), both in [essentials.rs](../../crates/quorate-store/tests/conformance/space/essentials.rs), and
`a_full_member_is_relied_on_only_in_a_full_group` in [full_disks.rs](../../crates/quorate/tests/commands/space/full_disks.rs). Each failed without its rule.
A burst of large updates on real processes was tried as a test, and passed without the fix too. So only the tester's script showed the whole jam.
The rotation's two rules have the last two tests in [rotation.rs](../../crates/quorate-client/tests/library/rotation.rs), each of which fails without its rule. A first test of the 128 KiB refused only large batches, and passed without it.
