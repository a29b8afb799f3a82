# Who signs a backup

## The problem

A backup is encrypted to a public key, and encryption says nothing of who encrypted. Anyone who had `backup.key.pub` and could write where backups are
kept could leave one with any balances, and `restore` took it. It was found by reading the format, and docs/backup.md warned of it.

## The options

These were compared on paper. None has a cost worth measuring: there is one signature for the manifest, and one for each checkpoint.

| Signer | What `restore` trusts | Why not |
|---|---|---|
| A new key from `backup-key` | A public key beside the identity | Every scheduled backup fails after the upgrade until it is given one more secret |
| The credential | Any credential of the namespace, by its chain to the owner | Every reader could forge a backup, and so write. A revoked credential's chain still verifies, and the cluster that knew of the revocation may be gone |
| The credential | Any writer of the target namespace | The same trouble with revocation, and backups are made by readers |
| **The credential** | **The keys that the operator names, or else the restoring credential's own** | Chosen. Making a backup needs no change. Restoring with another credential needs `--signer` |

The default gives nothing away, since whoever holds the restoring credential can write those values directly.

The signature is inside the encrypted manifest. It covers the cluster, the namespace, the signer, the count of keys, the times and the hash of each
encrypted part. A full backup's format stays 1, because a reader that ignores the signature still restores the right data. Removing the signature leaves an
unsigned backup, which needs `--allow-unsigned`. That flag does not excuse a wrong signature or an unknown signer.

## Signing the manifest is not enough

A resumed backup takes its list of parts from a checkpoint in its own directory, and that had only a checksum. A forger could leave a part and a
checkpoint where tomorrow's backup will go, and the honest run would sign them. The checkpoint is now signed too, with its position and its start, and a run
that did not sign it starts anew. The cost is that a credential which is renewed during an outage loses the earlier run's work.

## What is left open

- An older backup by the same signer can be put in a newer one's place. `restore` prints the signed times, but only `check-backup` does so before anything is written.
- A refusal shows the key that did sign, and a hurried operator may paste it into `--signer`. The message warns of that. Hiding the key would leave
  somebody who has lost their records with no way to restore.

## Tests

`bulk/signing.rs` has a backup by another credential, a reader's backup checked with no cluster, and a checkpoint by another credential. A unit test changes each field of
the manifest and each byte of the signature. `commands/released.rs` shows that the first release's backup is refused, and restores with the flag. Signing is in the
command and not in the core, so the simulator has no mutant for it.
