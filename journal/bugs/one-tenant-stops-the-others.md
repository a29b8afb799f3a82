# One tenant could stop the others

**Found by** a reader of the manual's limits, a model. The manual admitted the first two.

## A writer with no quota filled every disk

Every other namespace's new keys were then refused. Now a namespace with no quota is full once it holds seven times the free space, if the server stores another namespace. That is the dynamic threshold of shared packet buffers.
It uses the path of quotas: clients are told before they sign, and repair and merges are not limited. The overdraft is the free space itself, so a writer that ignores refusals stops when it has taken half of that.

| Option | Why not |
|---|---|
| A default quota in bytes | No size suits both a laptop and a cluster, and an upgrade could make a namespace full at once |
| An equal part for each namespace | One test namespace would cost the real one half of its disks |
| The share for a lone namespace too | It would protect a tenant that has yet to write, but most clusters have one tenant, which would lose an eighth for nothing |
| Call the refusal "disk full" | An operator who sees free space needs to know that a quota lifts it |

**What is left.** Each further hostile namespace takes seven eighths of the rest, so a few together still fill a disk. A namespace that first writes after a lone one has filled the disks finds them full. The index's memory has no bound but the disk.

**The cost.** The largest of several namespaces stops at about seven eighths of a disk, until it is given a quota. Each batch on a shared server looks up its namespace's usage, as it does under a quota.

## Forty owners failed every commit

Each namespace's credentials were bounded, but not their sum, and a store holds 1 GiB of notes. Facts now have 768 MiB. Once half is taken, a namespace may have 1/256 of the rest, so the room lasts for about a thousand hostile ones.
A charter is judged by its own growth, so that a namespace past the bound can rotate, which drops its credentials. A merge may use all the room, since it needs all that its peers have.
The first idea was the disk's rule with a factor of one. But owners who come in turn each halve the rest, and about twenty would leave nothing.

## One tenant's held writes ended another's hold

All [holds](../backups-as-snapshots.md) share 64 MiB, and the write that passed that ended its own namespace's hold. So a tenant that held 63 MiB could fail others' backups. It now ends the largest hold.

A reader can still hold its own namespace's writes for a second in ten. Nothing was built for that. Giving holds to writers alone would make every backup job hold a credential that can destroy the data, and a shorter hold fails the backups of distant
or busy namespaces. A real fix keeps old versions for a snapshot. `known_issue_a_reader_holds_up_the_writes_of_its_own_namespace` shows it.

## Tests

The tests of `space::tenants`, in the protocol's hostile tests and on real processes, and `a_namespace_that_fills_the_room_for_held_writes_loses_only_its_own_hold` failed before. The mutants are `no-share` and `facts-outgrow-the-notes`.
The bound on facts was tested at 800 kB, and not at its real size. The tests in which a tenant fills the disks and is evicted now give it a quota of 1 TB, so that it still fills them.
