# Rival decrees

This describes releases up to 0.3.0. [Eras](eras.md) have since replaced decrees, carries and checkpoints.

## Two copies of the owner's file

The first release told owners to use one copy at a time, and locked only the local file. Two copies that rotated at once both exited with 0, and a
credential that one had dropped could still write. No test had two owners.

| Option | Why not |
|---|---|
| Order rivals by their hash, and check at the end | Each copy can pass its check before the other's decree arrives |
| Replicas keep the first decree of each rank, and the owner needs 2f+1 | At most one wins, but groups can split, and each side's writers save records. Worse, a generation's data key is derived from its number, so the loser's decree hands the winner's key to the credentials that the winner dropped |
| Reserve a generation number before publishing | A copy that dies after reserving must be overtaken, and may then wake. That is Paxos again |
| Compare-and-swap on a reserved key of the namespace | A thief can use up the namespace's ballots, and so block the rotation that locks it out |
| Compare-and-swap in a companion namespace that only the owner can reach | Chosen |

The choice cost one clause in the check of a credential, and one rule that limits the companion to a single record, so that it can't be used to
escape a quota. The record holds the decree without its signature and shares. A proposal that loses is then worth nothing to a liar, and any copy
can sign the one that won.

The first run of the new test against the old code failed in a way that we had not predicted. The second copy started late enough to find the first's rotation under way,
finished it, and then made its own, so both succeeded with no rival decree at all. A copy that finds an unfinished rotation which its record does not know, with another list,
now stops and says so. One that finds a completed rotation goes on, since that is the same as running later.

## An owner that does it on purpose

An owner shared a generation with a writer, let it write, and then signed a decree without it. Followers took that record for a forgery, and gave up the
pass each time. No replica could be rebuilt again, for any namespace. The simulator had one namespace, and its owner behaved.

The fault was that one `false` meant both "this signature is bad" and "my decree does not allow this signer". The first can't come from an honest peer.
The second can, since the owner chooses who sees which decree. A follower now passes over such a record or proposal, and clients no longer count it
as a lie.

Passing over loses nothing of a well-behaved namespace. A peer sends its decree before the records that need it, and such an owner's later decrees allow all that its
earlier ones did. A record that is passed over costs the follower no pause, unlike a stale one, or a tenant could slow everybody's repair.

## A record whose credential is lost

Damage can take a writer's credential and leave its record. If no peer had the credential, that replica refused every fetch of the record, and so stopped its feed.

Simply passing over it is unsafe. The record may be an unsaved one that hides a saved lower one, which the replica then neither stores nor hands on. If that replica is the only honest
witness in a later merge, the saved write is lost. We looked at letting the lower record overwrite it, which breaks the acceptor's assumption that a key never goes down, and at dropping the
namespace and merging again, which throws away intact data. Instead the case is now prevented. A replica answers a writer's first probe or prepare only once the credential is on disk, so 2f+1
have it before any record is signed, and the damaged replica's merge brings it back. That costs a new credential's first write one commit.

A record that still lacks its credential after a merge is from a writer that skipped that round, was first seen on full disks, or was stored by the first release. It is passed over.

## The hostile namespace

Three seeds in ten now have a second namespace, whose owner, writers and reader sign what they like and show each server something else. Before the fix it failed ten of the first 200 seeds, which is
where the run stops: seven with merges that never ended, and three with an honest server called a liar.

Our first unit tests of the fault passed against the old code. The write had come before the decree was on disk, and was refused. They now assert that it was taken.

Adding a rotation after the calm also showed a flaw in the simulator: its listing timed out after 30 ms, while a replica may wait 100 ms for a cold page. That timeout now grows in the calm.
