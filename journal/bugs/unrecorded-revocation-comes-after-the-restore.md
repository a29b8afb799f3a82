# A revoked thief got in first if the rotation record lacked its revocation

**Found by** an independent tester, a model.

**How it showed.** The owner started `rotate --disks-restored` 5 s before `cluster restore`. Release 0.3.0 had made the revocation, or the rotation record was lost. The thief replaced dozens of keys, and its writes stayed.

**The cause.** Only the recorded charter was offered before the servers served. The revocations in `OWNER_FILE.issued` waited for a new charter, which needs a group that serves.

**The fix of 0.4.1.** The command first gives the servers a plain revocation for each revoked credential that its charter lets in. That voids no signature, so it is safe at any time, also when the erased charter must be withheld.
If the servers have no room for them, it goes on, since the charter must still come.

**The cost** is one round trip for each 256 such credentials.

**What that left.** If the record is lost, a credential that a rotation only left out gets in until the new charter is signed, which takes a few seconds. Nothing that the owner or the servers still have says that it was left out.
Revoking all that `--keep` omits would close that, but could not be undone by `share`, and misses what other copies of the owner's file have issued.

**The fix of 0.5.0** replaces that. The namespace [stays closed](../closing-a-namespace.md) until `reopen` has signed one charter, which names the recovery and the members together. With no record the command refuses to guess.

**The tests** are `a_left_out_writer_never_gets_in_after_a_restore_though_the_rotation_record_is_lost`, which was the known issue's, and `a_revoked_thief_never_gets_in_after_a_restore_though_the_rotation_record_is_lost`.
