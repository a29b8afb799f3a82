# What a backup knows of its own records

## The problem

[A tester](testing-the-backups-of-0.5.0.md) found that [restore points](restore-points.md) had lost two things that 0.4.1 did.

- `backup --base` stored every key again if its base was older than the grace, since the servers forget deletes. So a weekly job, or a nightly one that began a minute late, was a full backup.
- `backup` exited with 0 on a long list that lacked a page, since it stores pages as keys and never joins them.

Both have one cause: `backup` has only the public key, so it could not ask what it had stored.

## The design

Each part has an *index*, which is encrypted under a key from the signer's secret. A row has the id and 8 bytes of an HMAC of the record. A page's row adds its edition and its count of elements, and a head's its runs.

At a gap, the next step takes a new mark and names the last point's ranges. The ranges after it are *patches*: the same scans, by the same threads and shards, which leave out each record whose digest is in the indexes, and end with a delete for each id that they did not meet.
The step after that lists the patches' parts before its own. So a restore needs no new rule, and a kill still loses only two seconds.

Before a point that has new ranges or patches, or that `--base` makes, the rows of lists are sorted by slot, and each head is checked against its pages' rows. The rule is the one that commands use, `Shape::serves`.

| Rule | Without it |
|---|---|
| No step is added between the mark and the last patch | A patch that was read earlier outranks it |
| Patches are compared with a point, and afterwards only that point's ranges count | A range that ends late has a write which no step has. The key goes back, the patch finds no difference, and the late range wins |
| A second gap in a row copies every key | A scan that outlasts the grace is repeated for ever, since only a plain copy has steps beside it |

## The options

| Question | Options | Chosen, and why |
|---|---|---|
| How does `backup` read its base? | Encrypt parts to the signer too, or an index | The index. A stolen credential would otherwise open every old backup |
| What does a row stand for? | The write's fingerprint, which a listing shows with no get, or the contents | The contents. A rotation changes every fingerprint, and so does a put of the same value |
| Where do the differences go? | One long step, ranges that a restore lays over older ones, or patches that a step adopts | The last. The first can't resume or be sharded. The second needs a rule in every reader and in pruning |
| How is a damaged list found? | Read each list from the servers, or check the indexes | The indexes. Reading would double a wallet's full backup, and `--base` would read every history again. It would also check the servers, and not the backup |
| How long is a digest? | 16 B as in 0.4.1, or 8 B | 8 B. It is keyed and compared only with the same key's, so a change is missed once in 2^64 |

## What it costs

An index takes 25 B a key, as 0.4.1's took 24. A comparison keeps it in temporary files, where 0.4.1 kept it in memory.

## What is left

A backup that follows checks no list between two readings of every key. To check each step it would need the rows of all pages at hand, in a table that lasts.
