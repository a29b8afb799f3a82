# After a restore, another copy of the owner's file undid a revocation

**Found by** an independent tester, a model.

**How it showed.** A thief was revoked and rotated out, and the only group was restored from earlier copies. A second copy of the owner's file then revoked some other credential.
`rotate --disks-restored`, beside the record of the thief's revocation, exited with 0 and overwrote that record. The thief read and wrote.

**The cause.** "Each charter says all that the earlier ones did" holds only along one history. The second copy built on the restored charter, in a later era, and so outranked the record. Only data keys and shares were carried over from an outranked charter.

**The fix** is `rotation/erased.rs`. A rotator notes the revocations of every charter that it sees, and the members of the latest rotation. Before any command acts, it signs one charter that repeats what the latest has undone.
If that includes a rotation, it begins a new one for the same members. The record is not overwritten until then.

Failing and asking for `--keep`, as the tester suggested, lost because `revoke` and `share` would overwrite the record too, and would have to fail as well.

**The cost.** A credential that was issued between the restore and the repeat needs `share`, as it would have with no restore.

**The test** is `another_copys_charter_after_a_restore_undoes_no_revocation_and_no_rotation`.

The tester's script passed three times after the fix, as did its control.
