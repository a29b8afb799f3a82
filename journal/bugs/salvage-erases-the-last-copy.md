# A salvage erased the last copy on a liar's word

**Found by** an independent tester, a model, before any release had it.

**How it showed.** Of four members one lied that every key was absent, one had a copy that was a second old and held all 100 keys, and two were empty. After `salvage`, all 100 read as absent.

**Cause.** The first fix of [a stall](salvage-stalls-on-a-dropped-key.md) let any intact member overrule what an old disk held below the ripe horizon. Its argument was that a lone survivor is trusted anyway.
But the liar was alone only because that fix counted the copy as lost.

## What evidence there is

A horizon's certificate shows that keys may have been dropped, but not which. A copy whose watermark has reached it has missed no dropped delete, and a top above it was not dropped. Neither helps here, since the copy and its tops lie below it.
"An honest member dropped the key" and "a liar hides the key" then give the same answers. Only the watermarks of f+1 members that lack the key tell them apart.

| Option | Why, or why not |
|---|---|
| Take the intact member's word | It loses saved writes |
| Refuse | One deleted key stops its whole namespace |
| Certify which keys were dropped | It needs a record of each, or a digest of all live keys on which members agree |
| **Keep the value** | Chosen. A deleted key can come back, and the manual says so |

**Fix.** `discount_old_disks` is gone, and a salvage ignores every member's horizon. The ordinary rule still makes "absent" current if f+1 members show it with a watermark above the value.

The author then found a second loss of the kind by reading. A salvage took a lone survivor's final write whoever had signed it, so a liar's forgery could replace what a `lost` copy held.
A write with no known signer now counts on one member's word only if no other holds a different write. Otherwise the merge waits for the operator.

**Tests.** `a_salvage_keeps_a_last_copy_that_one_member_calls_dropped` and `a_salvage_puts_no_write_of_a_stranger_over_a_last_copy` both failed before the fix. Their mutants are `salvage-erases-an-old-copy` and `salvage-takes-a-forgery`.
The first replaces a test that had the same set-up and demanded the loss. `a_salvage_forgets_a_key_that_two_members_have_dropped` checks the other side.

**Cost.** Nothing outside a salvage. In one, a key on which an intact member and an `unproven` copy differ needs a writer.

**What is left.** On real processes, the key came back beside one intact member and one, two or three old copies, and stayed deleted beside two intact members. With three old copies, the intact member lacked it and showed as `stale` until `cluster restore`.

## Why a dropped key could still return

This holds only for the evidence that stores keep today. A salvage now [waits for a verdict](../doubted-keys.md) on such a key.

A later attempt wrote the two histories out. A has an old copy with the value V, B and C are empty, and D is the only member that claims to be intact.

| | The key is live | The key was dropped |
|---|---|---|
| After A's copy | Another key is deleted and dropped | This key is deleted and dropped |
| D | Lies, and removes this key from its disk | Is honest |
| What D shows | No such key, and a real certificate of a horizon above V | The same |

An endorsement names ballots and a time, and no key, so the certificates are alike. Nobody else has anything from after the copy. Whatever the salvage does is wrong in one history, and losing a saved value is the worse error.
Two tests had the same set-up and opposite verdicts, so one of them had to fail.

Only other evidence could help, and it would have to be made before the disks are lost.

| Evidence | Why it was not built |
|---|---|
| D keeps each signed delete | That is never dropping a key |
| Endorsements sign a digest of the keys that were live at the horizon | Members keep only a key's last write, so they can't tell which keys existed at an earlier ballot. It needs a new field for every key in the store |
| Each member signs a Bloom filter of its live ids, with its watermark, and its peers keep that | It would work with no new field, since D could show f+1 members' word that the key was gone. But each member would store and renew a filter of all keys for each peer |

No evidence helps if no honest member has a disk from after the delete, since a liar can start on an old copy too. `a_salvage_with_no_honest_disk_from_after_a_delete_cannot_know_of_it` builds both histories, whose disks are the same.
So only the case of one to f such members has a fix left to try.

## Leftovers

The same tester restored a group from before a grow, emptied three disks of the new group, and had its fourth member lie. After `salvage` every moved key read as absent, and the old owners dropped their copies.
One member's word that it was intact had kept the salvage from asking for leftovers. That now takes f+1, so beside fewer a dropped key comes back.

`a_salvage_gives_up_no_leftovers_on_one_members_word` tests it, with the mutant `one-member-refuses-leftovers`. Its set-up was that of `a_salvage_takes_no_dropped_key_from_restored_old_owners`, which now leaves two disks intact.
