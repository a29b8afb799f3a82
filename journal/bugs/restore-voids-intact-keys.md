# Restored keys read as absent

An independent tester of upgrades, a model, found three routes. A tester of the operator's tools, also a model, found the fourth. In each, the keys were intact on the disks, and `backup`
succeeded without them.

## A checkpoint that outlived its records

When servers were restored from before a rotation one after another, or while a newcomer copied, over half of the keys read as absent. A replica took its peers'
[checkpoints](../rotation-and-restores.md) as a pass began, and passed them on. So the checkpoint survived the last disk that had the carried records, and voided the old ones.

A claim now counts when the pass in which it was made reaches the end of that peer's feed, with nothing skipped. Each carried record is on 2f+1 members, so f+1 honest feeds hold them all.
We rejected waiting for a *later* pass: a merge would then end without the checkpoint, and a new owner might never get it.

The cost is that a rebuild now copies the void records that it meets before its first f+1 passes end. They still count as absent.

What is left: a liar may be one of the f+1, and the honest one may have missed a record. That takes a liar beside a restore of every disk, one server after another. It stays a limit. To hear from f+1 honest members,
a replica would need 2f+1 claims, so f silent liars could keep the checkpoint from every rebuilt server, with no restore at all. [The procedure](../../docs/recovery.md#restoring-a-whole-group) stops every member before it restores any, so no
checkpoint survives it.

## Checkpoints that are already false

Release 0.2.0 left such checkpoints on disks. It also made one from a bare decree, when it upgraded a store that had been restored under 0.1.0. Nothing lowers a checkpoint, and
`--disks-restored` believed them.

That option now goes through every key. Ignoring the checkpoints altogether would revive a thief's record in groups that were never restored, on the word of f liars and one honest
holder. So where they say "carried", the owner carries a key only if 2f+1 members hold an old record, and takes it for absent once f+1 hold nothing. A key that a rotation passed by was on at most f honest members.

## Writers that 0.1.0 took off its decrees

After a restore from before two rotations of 0.1.0, the decree did not list the signer of some records, so rebuilds passed over them.

| Option | Why, or why not |
|---|---|
| Such a merge does not count | An owner who shows rival decrees could block every merge for ever |
| Keep the replaced decree, and hand it to merging peers | It needs a new stored fact and a new message, a liar chooses which of several decrees a new disk sees, and stores that have already dropped theirs gain nothing |
| **Admit any unlisted writer in a void generation that was counted from 1** | Chosen. The first generation already works so. The same holds for a decree that is full |

[A later fix](second-restore-loses-a-skipped-generation.md) extended that to every void generation. Such records are never served. The cost is that after this restore, a liar can give a rebuilding server a record that any unlisted writer has signed for that generation. That is the risk which
`--disks-restored` already states. A replica also keeps an unlisted writer's credential until its checkpoint has passed the last completed rotation, where it used to wait only for the first.

## A true answer after a salvage

A group was salvaged from the one server that had missed a rotation. No disk had been restored, so the owner passed `--disks-not-restored`, and every key was voided.

The question now names a salvage too. But an answer should not be able to destroy the last copy, so that option first goes through the keys, and refuses if 2f+1 members hold an old record of any.
Merges can also spread a thief's record to 2f+1. The owner must then carry it and check the data, which we prefer to a loss in silence. The option now takes as long as a pass over the keys.

## Tests

| Route | Test | Mutant |
|---|---|---|
| Checkpoint before records | The schedule `restored-in-turn` | `claim-before-records` |
| False checkpoints | `the_owner_repairs_a_restore_that_the_checkpoints_deny`, on real processes | `false-checkpoint-believed` |
| Unlisted writers | `a_merge_takes_a_restored_write_whose_writer_is_no_longer_listed` | `delisted-writer-passed-over` |
| The owner's answer | `the_owners_word_discards_no_record_that_a_quorum_holds`, on real processes | `saved-record-discarded` |

`the_owner_can_say_that_no_disks_were_restored` used to restore a saved key and discard it, which is the bug. It now discards a record that two servers hold.

## The fix by eras

Checkpoints are gone, and with them every route above. A write is judged by whether it was chosen, and [no charter voids a chosen one](../eras.md#rival-certificates-cant-lose-a-write). The scenarios are in `commands/rotation/restores.rs`.
