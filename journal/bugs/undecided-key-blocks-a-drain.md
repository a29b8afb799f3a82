# One tenant's undecided key blocked a drain for all

The simulator found it before the new core was released, in about one seed in 500.

**How it showed.** A change stayed in its switch for good. Every key was served, but the old servers could not be retired, and no other change could begin.

**Cause.** A settled map joins a replica's sets of slots, and the join took the highest horizon. An undecided key below a horizon has no current candidate, so no writer could ever decide it. Members therefore waited until their lowest watermark had reached that horizon, which takes a writer.
It needed no liar: a tenant's client crashes in a write and stays away, and a day later the other group's horizon is past that write.

## The options

| Option | Why, or why not |
|---|---|
| Take the lowest horizon | The moved slots' group has dropped keys under its own, and a liar could bring them back |
| Have all members copy the undecided write first | A member whose watermark has passed it may not copy it. A liar can arrange that, and then stall the key for good |
| Let the map keep the sets apart | It needs no new rule, but a new format of maps. One absent tenant would leave a new group with a set for each old one, and every batch of every tenant would be split between them |
| Let the operator sign the identity write | The flags of a write are masked with the data key |
| Take the highest horizon, and list the slots that lag | Losing that list is safe, but each rebuild could lose it through one liar |
| **Take the lowest, and list the slots that are ahead** | Chosen |

**Fix.** A ledger has *head starts*, each with slots, a horizon and a watermark. Clients already took bounds by slots. A peer counts only once the replica has its head starts' horizons, as with its plain horizon.
The wait for alignment is gone, and so is the limit on endorsements that went with it.

The first design gave a head start no watermark, on the argument that all members hold the same tops below its horizon. They don't: one that copied early holds a tombstone which a later one never saw. Only a watermark makes "absent" current then.

**Tests.** The schedules `drained-into-a-stuck-group` and `stuck-group-drained` drop a key in one group, leave one undecided in the other, drain, lose a disk and replace every server, all with no writer.
The first stalls if a join takes the highest horizon, which is the mutant `join-takes-the-highest-horizon`. Neither was run against the old wait for alignment.

**Cost.** A head start takes about 600 B in the ledger, in each client's bounds, and once in each session. It ends at the group's next certificate, unless a key waits for a writer or a member is silent.

**What is left.** A restore forgets head starts with the rest of the horizon, and asks for consent by the set's horizon alone. Past 128 of them in one namespace, the lowest raise the set's horizon, which is safe but can stall an undecided key.
