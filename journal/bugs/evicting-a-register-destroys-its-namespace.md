# Evicting an empty id destroyed a live namespace

**Found by** an independent tester, a model. Release 0.4.0 has it too.

**How it showed.** After a restore or a salvage, `namespace usage` listed one more id for each namespace, with no keys. `evict` said that it would destroy 0 keys, and destroyed the live namespace. `status` could name such an id too.

**The cause.** The id was the namespace's register. A register's id is the complement of its namespace's, so each is the other's register, and an eviction takes both. A replica knew a register only by its owner's credential there, which one that has only a restore's era lacks.

**The fix.** A replica now knows a register by any admission of the namespace that it serves, and sends that admission with its usage. The command checks the operator's signature on it, and refuses the eviction or quota.
A namespace with a saved write has its writer's credential on an honest member of every quorum, so a liar can neither hide that nor invent it. `usage` and `status` leave out registers, and ids of which a server has only an era.

| Option | Why not |
|---|---|
| Derive a register's id by a hash | Stored registers would have to move, and their writes are signed |
| Have replicas ignore such an order | One that has just lost its disk can't tell, so members would disagree. An old order of that kind has also destroyed the data, and must stay in force |
| Only hide the id | Logs and liars can still show it |

**The same kind.** A quota on a register could stop a revocation, and is refused too. Nothing else takes an id from the operator and destroys anything.

**A second bug** was that a repeated eviction always exited with 4. A replica takes no fact of an evicted namespace, and the command waited for its own serial. Any genuine eviction now counts.

**Tests.** Both tests of `space::orders` in the command's tests failed before. The tester's two scripts failed on the last build, and each passed three times with the fix, and its control once. The mutant is `register-passes-for-a-namespace`.

**The cost** is a field in the reply on usage. A register's stuck watermark is no longer reported.
