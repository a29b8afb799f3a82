# Two bad sectors stop a group

## Found

An independent tester of replicas, a model, zeroed one sector on each of two replicas, under different counters, and incremented them all. Both replicas became `lost`, and the group served nothing until `salvage`.

## Cause

The update that met a bad record also replaced it on the peers, so nobody had its fingerprint. The replica gave the record up, and counted as a lost disk. Its merge then waited for the other's feed, which made
that one give up too. Two lost disks are more than f, though each key had three good copies.

## Fix

The limit of f lost disks protects each key by itself. A replica that is lost only through discards now names those keys when a peer fences with it, and a merge from every member counts the losses of each key.
Any further loss begins a new incarnation or comes with a new map, and so needs a new fence. A liar that names too few keys does no more than one that claims to vote.

At first every new map made it count as lost for all keys, and a second tester stopped a group with two bad sectors during `apply`. Only a map that shows the disk to be old does so now.

At first the cause was kept in memory only, so a restart during the merge made the replica count as lost for every key. It is now a note, which is written with each lost state. For its other keys such a disk is like any that
has rebooted. If its marker shows that the server has been in another state since, it is an old copy, and counts as lost for all.

| Rejected | Why |
|---|---|
| Counting a feed whose unreadable keys the follower holds | The unreadable record may be the only honest copy of a newer write |
| Not giving up while another member is lost | At f = 1 that member's merge needs this one's feed, which has no end until it gives up |
| Taking the accept's word for the unreadable record's version | It is sound, but helps only a replica that was up to date and got that accept |

## What is left

More than f members that give up the same key, or one beside f lost disks, still wait for `salvage`. That is a limit. The key's last write may have been on just those members and on f liars, and the others can't tell that from a write that they have. To vote would risk
an old answer. A member of 0.2.0 can't name its keys, so it counts as a lost disk until it is upgraded.

## Tests and cost

`two_members_that_cannot_read_different_keys_recover` and `a_restart_or_reboot_does_not_make_two_members_lose_every_key` each failed before its fix. Four tests beside them check that the group still waits where it must, and one has the mutant `rolled-back-loss-is-partial`. The group has no quorum while the two merge.

A later attempt is in [the store's unfinished fixes](../unfinished-fixes-of-the-store.md).
