# Closing a namespace after a restore

## The problem

A restore or a salvage erases statements that stay validly signed, and clocks decided which [era](eras.md) was later. Four open bugs of 0.4.1 had that cause:
[an erased era ahead of its restore](bugs/erased-era-is-ahead-of-its-restore.md), [an erased charter that voids later writes](bugs/erased-charter-voids-saved-writes.md),
[a lost rotation record](bugs/unrecorded-revocation-comes-after-the-restore.md), and [records that an old rotation voided](bugs/recovery-revives-voided-records.md).
The manual's remedy was that the owner goes first. It is now the only way.

## The rules

They are in `rules/eras.rs`. The last column is the shortest history in which [the model](../experiments/eras/recoveries.py) goes wrong without that rule.

| Rule | Without it |
|---|---|
| A recovery *closes* the namespace, until a charter names it. Only `reopen` signs that, and the same charter says who is let in | The copies' charter serves a thief, or an erased one voids what has been taken since |
| It closes every group | A change of the map moves the keys to an open one |
| Every later ballot names the recovery. No signature or vote counts for one that does not, nor in an era in which the namespace was closed | Once the owner's eras reach the erased one, its write outranks a later one |
| A charter lists every recovery, up to 1,024 | A second restore lets back what the first had erased |
| A charter that names a later recovery outranks any that does not | The erased charter replaces the list |
| An erased charter with a higher era is kept beside the real one, and closes the namespace again | Members serve in an era that no live charter has begun |
| The operator's directory records each recovery's era, and the next is higher | A first restore under fast clocks outranks the second, and its charter reopens the namespace |
| If a charter reaches a recovery's era before the members are released, the operator signs a later one | Honest members hold a write that nobody believes |

The model has one key, two restores, two revocations, a fast clock, a lost record and a move. With all the rules it has 639,281 states, and none goes wrong. It takes about a minute and a half. It does not have the eras in which a namespace was closed, which I added later.
Its honest members are one disk, so it says nothing of members that disagree. The simulator and `hostile/closures.rs` cover that.

## Why the recovery's name is a number, and no random nonce

The plan was a random nonce for each recovery, so that the eras form a chain. But two restores of the same copies give two chains that can't be compared, and everyone who has taken the dead one must then leave it.
A new client or an empty server can be shown that one first. So each would have to wait for f+1 members before it believed a charter, or else lower its era, its ceiling and its minimum ballot.
Cursors, bookmarks, transactions' ids and incarnations also rely on recoveries' numbers rising.

A number that never repeats and always rises gives all of that with no vote, and the order in which certificates arrive still does not matter. It needs one memory that the restore does not reach.
The operator's directory already has to be that for the map. So this assumption is left: **the directory remembers its recoveries, or the servers' clocks were right at the first of two restores.**
A nonce would turn that case from a wrong answer into a stall, if members also refused to leave their chain. But then a member that has missed a recovery, or holds one that was abandoned, would be stuck in ordinary operation.

The same file lists each namespace that is created there. A restore to before its first write used to leave it unnamed unless the operator remembered it, and so open to its revoked credentials.

## Where a write names it

| Place | Why, or why not |
|---|---|
| The signed root of a batch | Votes don't cover it, so a liar could still show an erased write's certificate. Every check of a signature would need the charter |
| Some bits of the ballot's random writer | Two clients would share a ballot too often |
| A list of the eras that have really begun | Eras that are ahead of the clocks count by one, so an erased and a live one get the same number |
| **The high bits of the ballot's step** | Chosen. Signatures, votes and ciphertexts cover it already, and no stored format changes. A kept promise ends after 2^29 writes |

A charter that names no recovery has its old bytes. A recovery of an earlier release, or of a register, closes nothing.

## Other options that lost

| Option | Why |
|---|---|
| Ignore an erased charter with a higher era | A liar shows it first to an empty server, whose minimum ballot is then above every live one for good |
| Serve in that era under the live charter | A revocation that is on its way then voids writes after the fact |
| Let it replace the live charter, and close | A merge would then believe a thief whom the live charter has revoked |
| Close only the restored group | Ledgers would have to carry salvages to wherever slots move. Intact groups would serve in an era that no charter has begun, and so keep all the rules that went |
| Read restored disks out into a new cluster | Salvage must keep its era, so little code would go. Every tenant would wait 18 to 32 hours at two billion keys |

## What went

- The owner's race with `cluster restore` (`offer_charter`), and the rules for when an erased charter was still in time.
- A member's search for the charter after it had heard of a recovery.
- The wait of `cluster restore` for its eras, which could need a writer. `reopen` is that writer.

One rule stays for restores by earlier releases, and for copies of another history: a void write from before the last recovery counts if f+1 members hold it, or have taken void writes that imply it. The second half went at first, and [came back](bugs/old-restores-rival-writes-block-their-key.md).

## The cost

Each owner must attend a restore or a salvage. **A salvage of one group closes the namespace in all of them,** where the other groups' keys used to stay available.
`reopen` opens it after about a second, and returns a few seconds later, or once a rotated namespace has been encrypted again.
A liar that has kept a charter from fast clocks, of which the owner has no record, can make the owner come once more for each such charter.

## What is left

- A salvage that is signed offline begins no era, so it closes nothing. Its members now [hold their clients](bugs/salvage-leaves-a-namespace-open.md) until a restore has.
- A data key is derived from its era, so one that repeats an erased rotation's number repeats its key. That is [now a matter of chance](bugs/reopening-repeats-a-data-key.md).
- An owner that signs a charter by hand can name a recovery that never was, and so void its own undecided writes. No warrant covers that.

## Wrong guesses

A copy of the owner's file with no record reopens a rotated namespace with a new data key. That hid the erased rotation in another copy's record, so its `reopen` let back those whom it had left out. An older test found this. `reopen` now also applies a record whose key the cluster does not know.

I had also missed the warrants, by which a member keeps a replaced charter. An erased charter with a higher era became one, and a merge then copied a revoked thief's write. A warrant now shows nothing after a recovery that it does not name.

My first model failed on the design. It had two erased writes of an untouched key, and a liar showed first the later and then the earlier. That is the known limit that a liar's disk counts as a copy, so the model now protects only what a copy or a client has written.
