# Incremental backups

## The problem

Every backup stored every key, so thirty daily backups took thirty times the data. The machine that makes a backup has only the public key, so it can't read the last one to see what changed.

## The options

Only the last was built.

| Option | For | Against |
|---|---|---|
| Follow the replicas' feeds from saved cursors | It reads only what changed | It is safe against liars only with the [marks of a snapshot](backups-as-snapshots.md), which are not kept from one backup to the next. Dropping tombstones ends its chain |
| Reuse whole parts whose bytes are the same | No index | Keys come in the order of their ids, which are hashes, so a few changes touch every part |
| Compare by name, and store deletions. A key's last line wins | A small file | A scan does not give a deleted key's name. `restore` resumes by comparing each part with the namespace, and replaced lines would never match |
| **Compare by a digest of the whole line, and keep an index of the lines that count** | No deletions and no order between parts. Rotations, map changes and expiry need no code | It reads every key, and each backup has a whole index |

An entry of the index has 16 bytes of an HMAC of the line, and the numbers of its part and line. The first idea had only digests, and `restore` would have hashed each line to look it up. But a value that
changes and changes back is then in two parts, and the set takes 16 B a key. With places, `restore` needs one bit a line and no key.

The HMAC's key comes from the signer's secret key. One from the namespace's id key would let a base outlive a credential, but a revoked holder keeps the id key, and could test guesses of a
balance against any index that it saw. The base's inventory must be signed by the same credential in any case.

The base's parts are hard-linked into the new directory. A chain of directories would suit object stores better, but `restore` would have to find them all, and deleting the oldest backup would ruin the rest.

The manifest has format 2, which earlier releases refuse. They would otherwise restore the replaced and deleted lines.

## Measurements

There were 200,000 keys of 300 B on ten servers with three liars. Then 2,000 were changed and three deleted. These are single runs of a test build on a very busy machine, so only the sizes can be trusted.

| | New bytes | Of which the index | User CPU | Peak memory |
|---|---|---|---|---|
| Full | 72.0 MB | 4.8 MB | 3.0 s | 189 MiB |
| Incremental | 5.5 MB | 4.8 MB | 2.8 s | 202 MiB |

The incremental backup is 13 times smaller, and the index makes a full one 7% larger. `check-backup` took 0.9 s. Restored into a new cluster, it gave the same export as its source.

## What is left

The index is most of an incremental backup, so with small values the gain is small. The base's index is held in memory, which is 24 GB for a billion keys. Following the feeds would remove both that and the scan.
Nothing drops the lines that no longer count, short of a full backup.
