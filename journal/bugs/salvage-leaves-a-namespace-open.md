# A salvage left namespaces open to revoked credentials

**Found by** a tester, a model, on real processes. The offline case was known, and had only a warning.

**How it showed.** A cluster from 0.4.1 revoked a credential under 0.5.0, lost every disk, and was salvaged. Nothing was closed, and the thief read and wrote the restored backup. A salvage that was signed offline closed nothing in any cluster.

**The causes.** A salvage closed what the disks and the file `recoveries` knew, and only `namespace create` of 0.5.0 wrote that file. Closing takes the servers' eras, which a machine with no network can't see.

**The fix.**

- `cluster status` records the namespaces that f+1 members of a group show, and marks the list complete if every server is healthy. The loop of an upgrade runs that command.
- `salvage` has `--namespace`. If no server knows any namespace and the list was never complete, it and `cluster restore` do nothing without the operator's word. Both always say that any other namespace is open.
- A member that gets a salvage in any session but the operator's counts as a marked copy until `cluster restore`. `cluster deliver` brings one as a stranger.

| Option for the offline case | Why it lost |
|---|---|
| A new kind of remedy, or a field | It changes the wire. The session already tells the two apart, and a wrong guess only holds clients |
| Sign the recoveries offline too | Their eras must pass every charter's, which that machine can't see |
| Close every namespace that has no charter later than the last `Loss` | An admission has no date, so every namespace that is created later would begin closed |
| Count the member as an unmarked copy | Two intact members release it, and one of those may lie while the other has missed the revocation |

**A wrong guess.** I first held only the member that the override names. With two lost disks, the second then merges from the first and the two intact ones, needs no override, and completes a quorum.
So `cluster deliver` first shows the override to each waiting mate, and one that needs a salvage itself holds its clients too.

**The same kind elsewhere.** The inventory found a namespace only by a writer's credential. It now takes a revocation or a charter too, which every group has. `quorate dev` did not record its namespace.

**What stays.** A lost member that is down when an offline salvage is delivered, and returns before `cluster restore`, is not held. It completes a quorum only if 2f members kept their disks.
Holding every lost member that merges beside one held peer lost, since a liar could then hold any rebuild. `known_issue_a_lost_member_that_misses_an_offline_salvage_serves_clients` shows it.
A faulty server that has kept an old salvage, and calls its own disk lost, can make a lost mate hold its clients. It could stall that mate by silence too.

**The tests** are `rotation::salvages`, which fail with the program of 0.5.0, and `a_salvage_that_a_stranger_brings_holds_clients_until_a_release`. The mutants are `offline-salvage-serves` and `offline-salvage-spares-a-mate`.
`a_salvaged_group_gets_its_keys_back_from_their_restored_old_owners` signs offline, and now ends with the restore that the manual already asked for.
`cursors_and_checkpoints_end_with_the_loss_of_every_disk` needs a namespace that nothing closes, so it now deletes the record that `quorate dev` writes.

**The cost.** After an offline salvage the operator's key must come online once. The store has a new note. `cluster status` writes to the operator's directory when it sees a new namespace.
