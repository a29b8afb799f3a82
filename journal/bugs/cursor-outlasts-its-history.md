# A cursor outlasted its history

**Found by** an independent tester, a model.

**How it showed.** A cluster of one group lost every disk, was salvaged, and was refilled from a backup. An old cursor went on, and its copy kept 50 keys that were gone. A running stream noticed nothing either.

**The cause.** A cursor learnt of lost writes only from a recovery, which the operator's commands sign for each namespace that a server knows. Here no server knew any.

**The fix.** `salvage` and `cluster restore` first sign a *loss*, which names only an era, and wait until 2f+1 of every group have it on disk. Servers keep the latest as a fact, and show it before each page of a list and each survey.
A cursor holds the later of that era and its namespace's last recovery, in the field that it already had, so cursors of 0.4.0 still open. A new stream hears from a quorum before it takes its cursor. An import's checkpoint is judged in the same way.

| End a cursor if | Why that lost |
|---|---|
| 2f+1 members have watermarks below it | Those follow the clocks, and soon pass it |
| 2f+1 members are in an earlier era | It misses a namespace that is in its first era |
| The members' incarnations have changed | A harmless power cut would end every stream |
| The last write that it gave is gone | Restoring a backup writes that key again, and so does any application with a hot key |

**The cost** is one more round in those two commands, and 70 bytes a page once a cluster has had a loss. Nothing in the protocol reads the new fact, so the simulator does not sign one.

**What is left.** Old copies of all of a group's disks look like a reboot until `cluster restore` has run. A stream that runs in between gives what they hold, and is refused once the command has run.

**The test** is `cursors_and_checkpoints_end_with_the_loss_of_every_disk`.

The testers' scripts for the first case showed it on 0.4.0, and then passed three times, as did their controls.
