# A credential that was shut out read plaintext during the next rotation

**Found by** an independent tester, a model.

**How it showed.** A rotation had left a reader out, and the group was restored from older copies. The owner ran `rotate --disks-restored` before the operator's last step, as the manual says. The reader decrypted all 20,000 keys while that command ran.

**The cause.** Servers refused a credential without the data key only while no rotation was under way. The command's own rotation lifted that, and the restored records were under the reader's key.

**The fix** removes the exception. Servers refuse such a credential from the moment that a rotation begins.
Serving only those whom the present rotation leaves out lost. A repeated charter dates its voids from its own era, so it would let the same reader in, and a thief would still read during the rotation that is meant to stop it.

**The cost.** A reader that was left out by mistake fails at once, and not key by key, until `share` has run.

**The test** is `a_rotation_that_is_under_way_serves_no_dropped_credential`, which failed before.
