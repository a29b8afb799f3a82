# Full disks, quotas and eviction

## The problem

A replica learned that its disk was full when a commit failed. It then retried that commit for ever,
and refused everything behind it: deletes, write-backs, fences and its own new incarnation. So nothing
could be deleted, a key whose put had reached some replicas could not be read, and a group that
rebooted could never vote again. The tests filled disks from outside and then freed them, so none
needed the product to get itself out.

## Decide before staging

The store has a reserve, and a commit can be marked as essential. Marking by content would not work: a
group commit mixes every namespace's writes, and one that has failed can't be taken apart, since
cursors, receipts and proposals in memory already depend on it. So every commit may use the reserve,
and the replica decides what to stage from the room that the store reports. Near the end of the free
space it also stages less at once, since other replicas on the same disk see the same free bytes.

## An overdraft, not a list of trusted kinds

The first idea was to let write-backs, repair and recovery use the reserve, and refuse the rest. But a
writer can send any new record as a write-back, or give it to one replica with room and let repair
carry it, and the same two paths go round a quota. Nor can all growth be refused: a put that some
replicas hold must reach the others, and an update must finish a proposal that it finds before it can
delete the key.

So the rule is about bytes. A full namespace has an overdraft, whatever path its records take, and
those of all namespaces are a quarter of the reserve. Writes stop first and write-backs last. Writes
that don't grow a key leave garbage, and are metered once half the reserve is gone. Only those that at
least halve a record are exempt: shrinking by a byte at a time could go on for ever, and so could
proposals, which free nothing.

Honest clients seldom need the overdraft. A probe names the ciphertext's length, and a prepare is
answered with the namespace's state, so growth is refused before it is signed. That is what makes the
answer *not applied*. It also stops the 2f replicas that have room from collecting failed puts, which
the full ones would have to merge after a reboot.

The test with two small disks of four found that this was not enough. Twenty puts of 100 KB passed their
probes together, the two large disks stored them all, and the overdraft of 1 MiB could not cover the
write-backs, so those keys could not be read. A replica now counts the bytes that have passed its
probe, and lets through a sixteenth of its free space at a time.

Repair skips what does not fit and goes on, or one namespace would stop the repair of all. A merge
ignores quotas. If it has to skip a record, its pass does not count.

The first version left facts out, as already bounded. But a namespace's limits come to 25 MB, and the
smallest reserve is 4 MiB, so an owner could have taken all of it and blocked its own eviction. Facts now
have an overdraft too, apart from that of records so that a thief can't block its revocation.

## Quotas are for each server

A cluster-wide figure would need groups to agree on their usage, and what a quota protects is one disk.

## Eviction

An eviction outranks every later order. If it could be lifted, servers that had dropped the records
would answer that saved keys are absent.

It is a fact like any other, but that is not enough. A merge lists a peer's facts and then reads its
feed. If the peer evicts in between, the merge ends with neither the order nor the records, and that
replica says "absent". So a replica sends its evictions in line, before any page or fetch that lacks
the records. The same message keeps a follower from blaming a peer for a record that it listed and no
longer has.

## What the simulator found

It now takes some of a group's disks down to a small reserve, and gives and lifts quotas. That showed a
writer's ceiling being dropped when there was no room for its credential. A client sends each ceiling
once, so its next prepare was denied as a violation. The session now keeps the ceiling until there is
room. The simulator does not shrink the limits on writers and revocations, which only tests reach.

## What is left

- A delete leaves a record, so a namespace of tiny values can't free much.
- A hostile writer can skip the probe and fill the replicas that have room. If the group then reboots,
  the full ones can't merge until the operator evicts it.
- If another program takes all the free space while a commit larger than the reserve is on its way,
  that commit still waits for space.

## The overdraft as built

| Full because of | Overdraft |
|---|---|
| Its quota | An eighth of the quota, and at least 32 MiB |
| The disk | An equal share, for each namespace on the server, of a quarter of the reserve |

Writers may use a quarter of it, and up to seven sixteenths for [smaller records](bugs/burst-at-the-quota-stops-transactions.md), repair up to half, and reads' write-backs all of it. A namespace that
uses its overdraft up harms only itself: a read of a key on which its replicas disagree fails until
it has room, or until that key is deleted with `quorate del`.

On a full disk, a namespace's new credentials, revocations and rotations have an overdraft of their own,
half as large, which its writers can't use up. Past it, the server ends the session that offers one, and says why.

A server that is merging takes every record, whatever the quota, since any may be a saved write. It
leaves an eighth of the reserve for the operator's orders. If the records still don't fit, it waits,
and does not vote, until its disk has room. Eviction works on such a server.

## How orders spread

A quota or an eviction is an *order*, signed with the operator's key. Servers keep each namespace's
latest order, pass it to their peers, and take it in when they merge, so a server that was down or
has lost its disk learns of it.

Each order has a serial number above those that the servers showed, and no lower than the operator's
clock. An older order that is replayed changes nothing. An eviction outranks every other order.

If the command exits with 4, some servers may have the order and will spread it. Run it again.
