# Transactions on the register: formats and rules

## The problem

In 0.3.0 a five-key transfer takes seven rounds, since a put could erase a lock and every lock had to be validated. Once [every write is a ballot](ballots.md), a put sees a lock and waits, so three rounds are enough:
prepare and open, lock, commit. [experiments/commits](../experiments/commits) models that design.

`transactions/` in quorate-protocol has its formats and rules as pure functions, in the form that tidies every key. The product does not use them yet. This entry records where they differ from the model, and why.

## An intent holds two values

An intent holds the old and the new version, so that the status record stays small and a reader needs only the decision. But a value may have 1 MiB, and a ciphertext only 1.25 kB more.

| Option | Verdict |
|---|---|
| Refuse what does not fit today's ciphertext | No transaction could change a 1 MiB value, which 0.3.0 allows |
| Commit with no new value, and let the owner's tidying write it, as 0.3.0's large renewals do | A second way to commit, with its own unknown outcome |
| Put the new value in a hidden key | Another write, another read, and more garbage to sweep |
| Allow a plaintext of 2 MiB and 5 kB | Chosen. A new deadline on the same bytes holds them once |

So `MAX_CIPHERTEXT` must rise to `MAX_PLAINTEXT` and 40 bytes. **The log store keeps a length in 21 bits, which is about 5 kB too few.** Only a renewal that replaces a value of nearly 1 MiB by another such value needs those bytes,
since other transactions write at most 256 KiB. Intents above 1 MiB are padded to steps of 128 KiB.

Every intent repeats the premises, so 4,096 locked and 4,096 unlocked keys would have taken 1.3 GB. An attempt that only reads more than 32 keys now locks them.

## Stamps

- **A stamp that equals the origin is left out.** The first layout always stored its 29 bytes, which took a 100-byte value with a 13-byte name from 128 bytes to 192. A caller's write now has 16 bytes of fields, against 10 in envelope 2, and that example takes 160. A tidied key still has its stamp written out.
- **An old value's stamp is its origin,** where the design had zero. Zero is the public version of an absent key, so a swap that requires absence would have matched every old value. And an old put that surfaces late would not have changed the stamp.
- **A missing key's stamp is a whole horizon,** clock included. The model never wrote a tombstone over a missing abort receipt, but a writer's slow get does, and `resolve` must still know whether the receipt could have been dropped.
- **That horizon is capped at the writer's ballot.** With only 2f+1 answers a liar can inflate it, and a rollback would keep the lie in a tombstone, where it would fail every watch.

## Smaller choices

- A status record is corrupted as a whole if any entry's limit is in another era than its id, or its id is above the record's origin. The design checked only the first, which a thief passes by putting both in a later era.
- `resolve` answers "unknown" for an id above its status record. The model's rule called any invented id committed.
- An update whose comparison fails answers with no write only from a settled, plain, unexpired parent. Under an intent whose entry is gone, the new version is true only if a write at that ballot is saved.
- A get judges an open intent's deadlines by the later time. The model has one clock.
- A write with an annotation is never blind. A blind put fetches no parent, so it erases the key's annotation. [Cutoffs](given-up-writes.md) therefore need the gateway's `SET` to stay an update.
- Hidden keys keep their spaces, and differ from those of 0.3.0 in the lengths of their names.
- A writer must settle all old status records before its first write. Otherwise an old commit that a minority holds could surface after a key that it only read has changed.

## What was checked

`tests/commits` has a table for each rule, and all 60 mutants of `mutants/commits.toml` fail there. A bank also races the real modules on honest registers, with lost replies, late writes, crashes and sweeps that never wait.
It passed 100,000 seeds with 437,000 commits, 56,000 aborted commits and 256,000 snapshots, and by itself catches 20 of the mutants. It has no deadlines, drops, undecided writes or liars.

In a test build on a busy machine, with the stamp written out, encoding 100 bytes took 157 ns against envelope 2's 129, and 1 MiB took 44 µs against 46. Decoding took 250 ns at either size against 17, since it makes shared slices and not borrowed ones.

## Left to build

- The driver: timers and patience, merging commands, sharing status writes, choosing a record, and the fallbacks to locking. While a horizon fails a watch, it should hear more than 2f+1 members.
- The order of the upgrade's writes, which `upgrade` describes and does not enforce. An old intent that never committed costs each get a status read until its key is written.
- The public version of a missing key, which must carry a watermark.
- The form that tidies only deleted and expiring keys. The reading rules already allow an intent with no entry, so it needs only a commit that shortens the entry's keys.
- Forwarding, and the windows against overload.
