# Rebuilt servers forgot a reservation

**Found by** an independent tester of the operator's commands, a model. No release had the reservation.

## How it showed

While one server of four was down, `apply` was killed just after it had signed a map. Two others then lost their disks, and each was rebuilt before the next. A second directory signed another map for that epoch, with no flag.

## Cause

[The reservation](killed-apply-lets-the-map-fork.md) was a local note that no merge copied. A rebuilt server voted again, but answered that the epoch was free.

The same mistake lay in the command, which counted any server that answered. One that was still merging had no way to know of a rival. One that lost its disk just after it agreed could have merged from peers that had not yet got the draft.

## Fix

A server shows its drafts before the first page of facts of each merge, in version 4 of the wire. A replica that does not vote keeps each one that the operator signed. A merge hears from 2f+1 voters, so from one honest holder of
any draft that had a quorum. A liar can also show a draft that lost, and the replica can't tell which is which. So it keeps two, and then has a rival to show for any draft.

A command counts only the servers that vote in one incarnation both before and after the reservation. All of those held the draft at one moment, and any later merge finds it.

A trial no longer carries a signature. Otherwise a liar could spread the draft of a command that never reserved anything. That also ends its replay to a command that runs with `--assume-newest`.

| Rejected | Why |
|---|---|
| Let one server's draft outweigh a free quorum | It does not help once every holder is rebuilt, and a liar could stop commands with a draft that never had a quorum |
| Have a rebuilt server refuse reservations until the next map | After f+1 rebuilds, every change would need `--assume-newest` |
| Keep only the first draft that a merge shows | A liar answers first, with a draft that lost |
| Take no draft if the disk has one | That disk may be an old one, from before the server was rebuilt and took the draft that won |

## Cost

Two more rounds of status requests for each map. Nothing on the data path changed, and a merge sends nothing more unless an epoch is reserved.

If two commands were interrupted in one epoch, each after it had reserved a different draft somewhere, then servers that merge agree to neither. Once f+1 have, a third command waits. The directory that signed
can still hand its map out, and if none did, `--assume-newest` goes on.

## Tests

`rebuilt_servers_keep_a_reservation` in [forks.rs](../../crates/quorate/tests/commands/forks.rs) runs on real processes, and failed without the fix. [reservations.rs](../../crates/quorate-member/tests/hostile/reservations.rs) has the liars and the old disk.
The mutants are `merge-forgets-a-reservation`, `merge-keeps-one-draft`, `merge-takes-a-forged-draft` and `merging-server-reserves`. An independent tester of the fix, a model, got no fork in 32 interrupted signings with wipes, old disks and blackouts, and 96 random changes of the map ended with their data intact. The simulator's operator has one directory and reserves nothing, so seeds show only that merges still work.
