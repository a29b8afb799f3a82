# `restore` took a revoked signer's backup, or another namespace's

**Found by** a model that listed the manual's warnings.

**How it showed.** A script named several signers, or still named a stolen one. `restore --overwrite` then replaced a namespace by another's backup, or by a forged one, and exited with 0.

**The cause.** It checked only that `--signer` named the key.

**The fix.** It asks a quorum whether its own namespace has revoked the signer, by a charter or otherwise, and then needs `--allow-revoked`.
With `--overwrite` or `--merge`, another namespace's backup needs `--allow-other-namespace`, unless the namespace holds nothing that the backup lacks. So a restore into a new namespace needs no new option, and nor does its repeat.

| Option that lost | Why |
|---|---|
| Trusting a backup from before the revocation | The thief writes the backup's times |
| Refusing a signer that a rotation left out | That is how credentials are retired |
| Refusing an older backup | Going back in time is what a restore is for, and a reader's backup can leave no record of itself in the cluster |

**What is left.** `check-backup` has no cluster, and a credential can't ask about another namespace's revocations.

**The tests** are `a_revoked_signers_backup_does_not_restore_unasked` and `another_namespaces_backup_replaces_no_key_unasked`, which failed before.
**The cost** is two questions to every group, or one scan.
