# One writer that filled the index blocked revocations, and its neighbours' deletes

**Found by** two testers, models, on real processes.

**How it showed.** A writer filled the index, and then sent `SETTLE` for absent keys until it stood at 106%. From then on the first `revoke`, `rotate` or `reopen` of any namespace exited with 3, and a new gateway's `DEL a b` failed.
A store that an earlier release had filled past the limit did the same with no thief.

**The cause.** Those need one new key, for the register or a transaction's status. All namespaces shared one [overdraft of new keys](../full-memory.md), where the disk's is divided.

**The fix.** A register's one key is always stored. For the rest, a write that its line refuses may take a *spare* key. A namespace has an equal part of a quarter of what is left below the last line, and a writer half of what its siblings have left.
So an owner can also decide the writes that a thief has left unfinished. Identity writes stop a 64th sooner, so that something is left.

| Option | Why it lost |
|---|---|
| Divide the whole overdraft | A burst that was signed before the index filled is no smaller for its namespace's having neighbours, and reads need all of it stored |
| Fixed parts | The counts are in memory, so each restart would give a hostile writer its part again, until nothing was left. Parts of what is left only shrink |
| Reserve keys for status records | A server can't tell those from others |

**The same kind elsewhere.** Quotas and the disk's reserve have an overdraft for each namespace, and a register is a namespace of its own there. Facts have their own room. [The charter's room](expired-credentials-block-a-revocation.md) had the fault.

**A second cause.** My test of the neighbour passed on 0.5.0, since the library's `settle` stopped at 103%. The placeholder that decides an absent key was not marked essential, so any neighbour's burst could block it, and with it a read or a revocation. It is marked now.

**What stays.** A credential that has used up its own spares can't delete several keys through a new gateway until keys are dropped. Nor can any on a store that is over an eighth past its limit. Single deletes work.

**The tests** are `space::full_index`, which fail with the program of 0.5.0, and `a_writer_that_uses_up_the_overdraft_leaves_new_keys_for_its_neighbours_and_siblings`. The mutant is `one-writer-takes-every-new-key`.

**The cost.** Nothing before the index is full. Identity writes have seven eighths of their room.

**The first fix was incomplete.** Another tester, a model, had the thief reach 106% while one member was down. That member stayed 30 to 70 keys behind for good, and once another was down, `revoke` exited with 3.
Repair had the line of essential writes, and past it drew spares as one writer, so it had less room than the writers had had at its peers. Its line is now three 32nds, above the five 64ths that essential writes and their spares can reach.
The test is `repair_has_room_for_every_key_that_essential_writes_can_add`, and the mutant `repair-has-only-the-room-of-writers`.

A thief with a client of its own can still do it with identity writes, which a `known_issue_` test shows, or by sending each member other keys. Repair could have the last line, but those other keys would then use up every spare.
