# A replica with a full disk went on serving a revoked credential

**Found by** a model's reading of the fixes for full disks, as a lead.

## How it showed

A revocation was saved on three members of four. The fourth had no room left for the namespace's facts, so it skipped the revocation when its peers listed it. It kept the holder's sessions open, and would have taken its writes, which repair spreads.

## Cause

Repair skips what does not fit, and goes back for it later. That is harmless for a record or a credential, whose absence only makes the replica refuse. A missing revocation makes it accept.

## Fix

A skipped revocation takes effect in memory. It is kept apart from the stored facts, so the replica gives no receipt for it, no merge counts it, and repair still goes back for it. After a restart the peers list it again before the replica takes a client's record.
The memory for a namespace is bounded by the most revocations that an honest peer holds.

The first form covered only a revocation that came from a peer. An independent tester of this fix, a model, filled every disk, and `revoke` exited with 3 while the thief went on reading. One that the owner offers now takes effect too,
though the command still fails, since it is not stored. `a_revocation_that_is_refused_for_lack_of_room_still_shuts_its_holder_out` failed before. That tester also saw wholly full disks ignore a peer's copy for 33 s, which is not traced.

| Rejected | Why |
|---|---|
| Always store revocations | One owner could take the whole reserve, and block its own eviction |
| Refuse the whole namespace until the revocation fits | Its deletes are what makes room |

A skipped decree is no such hole, since a rotation counts only members that have it on disk.

## Cost

One lookup in a map that is nearly always empty, for each new session and write-back.

## Tests

`space::a_revocation_that_does_not_fit_on_the_disk_still_shuts_its_holder_out` in the protocol's hostile tests, which failed before the fix. The mutant is `skipped-revocation-ignored`.
