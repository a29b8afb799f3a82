# A salvage brought dropped keys back unasked, if their witness was declared

**Found by** a tester, a model, who got 50 of 50 keys back. The threat model's exception was then widened, and a later reader listed it as a bug.

**How it showed.** One member had an old copy, two had lost their disks, and the only one that had dropped the keys was down and declared. The salvage ended by itself, even if that member had already raised [its doubt](../doubted-keys.md).

**The cause.** A declared member counts as agreeing with everything.

**The fix.** While a member of a group that it merges from is declared, a salvage waits until its verdict has `--accept-deleted-keys`. It reports that member as the witness, so the wire is unchanged.

| Option | Why it lost |
|---|---|
| Have the command refuse | The declaration can come after the salvage, and either can be signed offline |
| Count the declared member as a witness of each key | Only keys on which members differ are looked up, so equal old copies would raise no doubt |

**The tests** are `a_salvage_asks_again_once_its_witness_is_down_and_declared`, which reproduced it with the program of 0.5.0, and `a_salvage_waits_for_a_verdict_while_a_member_that_may_have_dropped_a_key_is_declared`, which tries both orders.
The mutant is `salvage-ignores-a-declared-witness`.

**The cost.** One more command for such a salvage, even if no copy is old. The flag also answers for running witnesses, unless the operator names those with `--trust`, which `status` advises.
