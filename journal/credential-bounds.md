# Bounding credentials and revocations

## The problem

An owner could make every replica keep any number of revocations and writers' credentials, in memory
and at the start of each segment. 300,000 revocations took 280 MB, and at 1 GiB every commit of every
namespace failed. Each new credential also changed the hash of a replica's facts, so that each of its
peers listed all of them again: 7 MB with 10,000 writers. No test had more than a few credentials.

A plain cap does not work. An owner can give each replica different facts, a merge takes their
union, and a replica can't tell an honest peer's facts from a liar's.

## Revocations

| Option | Why not |
|---|---|
| Drop those past a cap | A merge loses an acknowledged revocation |
| Stop the merge at the cap | One tenant stops every namespace's recovery |
| Cap clients only, and take all from peers | One liar with one owner fills every replica |
| A Bloom filter for the overflow | It does not prove itself, so a liar could fill it and lock any namespace out |
| **At the cap, admit only the owner and the rotation's members** | Chosen |

The cap's worth of signed revocations is itself the proof that the namespace is restricted, so it
spreads and merges with no new kind of fact. It fails closed, and only the owner can cause it. A
replica keeps the revocations of members whatever their number, which a decree bounds.

A namespace that has never rotated has no members, and restricting it would lock out all its clients.
So such an owner's `revoke` fails at half the cap, and tells it to rotate. After a rotation the
restriction costs almost nothing, since non-members have no data key. `revoke` used to connect with a
fresh reader's credential, which a restriction would shut out, and now uses the owner's own key.

A released store may hold more than the cap. It has dropped nothing, so a count above the range that
this code can reach does not restrict, until a new revocation or decree trims it.

One gap remains. A restricted replica with an old decree drops the revocation of a key that a newer
decree adds. It lists its peers' facts again when that decree comes, within 30 s.

## Writers' credentials

No such trick exists here: each credential may be the only proof of a saved record. Clients can bring
16,384. Repair takes twice that, and then skips the records of further writers, leaving its bookmark
before them as it does for a closed generation. A merge takes all.

So a liar and an owner together can still give a *merging* replica any number. A budget for each peer
was considered, and dropped: an honest peer that had been inflated in its own merge, or that has a
released store, would then stall every later merge.

A credential used to be trusted in memory from a session's first message, and saved with its first
record. It is now saved at the session's first write, so connecting costs a replica nothing lasting,
and a refusal comes at the probe, before anything is signed.

A completed rotation frees the credentials of those it does not list, once the replica's checkpoint
shows the first generation void. The decree alone is not enough after a restore.

## Sending only what is new

Each lasting fact gets a serial number, local to one run of one replica. A page of the feed gives the
latest, and a follower asks for the facts above the one that it last listed. Each follower has its own
cursor, so a liar can withhold only what it always could.

Listing in serial order looked simplest, but an owner that replaces a 1.2 MB decree faster than a round
trip would keep the list from ending, and so stall merges. The list stays in topic order and is
filtered. To bound the search, a reply ends after 4,096 facts looked at, and shows that last one.
With 10,000 credentials, one more now costs a group of four under 50 facts in all.
