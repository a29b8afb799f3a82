# A left-out thief gets in through a salvaged group

**Found by** an independent tester, a model, with no liar.

**How it shows.** A rotation leaves a thief out, a group is added, and all disks are restored. The added group has no copies, so its empty disks are salvaged with no mark. Although the owner went first, the thief replaced 24 to 39 keys in each of three runs.
It does not happen if the empty disks are marked too.

**The cause.** `offer_charter` withholds the charter, since one group already serves. The revocations that are offered in its place cover only revoked keys.

**The fix** was already made in `043b8b8a`, which the tester's build lacked. Marked servers give no keys to a salvaged group, so it serves nobody until they are released. The cost is that it waits that long.

**The tests** of that commit check that the group stays `lost`, and none has a left-out thief. The tester's script passed three times once its set-up no longer waited for the group to vote.
