# Testing the recoveries of 0.5.0

An independent tester, a model, tested [closed namespaces](closing-a-namespace.md), restored locks, the counting of liars and the upgrade from 0.4.1. It used unoptimised programs at f = 1, on four cores of a busy machine.
No run lost a confirmed write, gave a wrong answer, let a shut-out credential in, accused an honest server or left a namespace closed.

## Finds

Both are fixed, and no release had either.

- [A full namespace was never searched for restored locks](bugs/full-namespace-keeps-its-restored-locks.md).
- [Rival writes from after an old restore blocked their key again](bugs/old-restores-rival-writes-block-their-key.md).

## Runs

| Scenario | Runs | Result |
|---|---|---|
| Two namespaces with unfinished writes are closed. Reboots, a lost disk, a replaced server and a new group follow while an owner is absent | 2 | Right |
| Copies of four ages, an erased revocation or rotation, and running gateways of the thief and of a kept credential. Before `reopen` come reboots, lost disks, a salvage, another restore or changes of the map | 11 | Right |
| The random restores and salvages that tested 0.4.1, with `reopen` added | 3 each | Right |
| Payments and pipelines under faults for 50 s, while `cluster restore` and `reopen` keep closing intact groups. Half had a liar in each group | 6 | Right. One broke the checker's rule that a pipeline's commands behind `UNKNOWN` are refused, which ordered pipelines replaced by settling the key |
| The real 0.4.1 is stopped while it is marked, restored, waiting with `--disks-restored`, rotating, copying or switching, or after a rotation. Four runs then restore once more | 7 | Right |
| Clocks are an hour fast for a rotation, or also for a first restore, and gateways sleep through the next restore. Two runs lose the rotation record | 5 | Right. One needed a second `reopen`, as the manual says |
| `reopen` at a quota, and on full disks, once with a rotation | 3 | It opens. This showed the first find |
| `revoke --expired` with no quorum, repeated, and then erased by a restore | 1 | Right |
| A gateway dies in its search for locks, and the clocks pass its lease | 2 | Another takes over. But the keys also read right 32 days later with no second gateway, so this does not show that a resumed search misses nothing |

No server lied during a restore of disks, which is left to the simulator and the hostile tests. The fix of absent keys' horizons was only read.

## A stall that looked like a false accusation

A load had stalled while switching, with one server called misbehaving and `--liars 0`. In that load 0 means f, so the server was a real liar, and the one that refused connections was a newcomer which the load kills.
That run kept no log, and its seed passed here. Two runs with no liar and many changes of the map accused nobody. One of them stalled, because a group rebooted while its newcomer was dead, and `status` printed the override that the manual requires then.
Two runs each of this release and 0.4.1 with the liars passed. So nothing shows a regression.

## The second reading

| Change | Verdict |
|---|---|
| `hostile/erased_charters.rs`, and two of its mutants | **Looser.** The old scenarios can still arise after an upgrade, and some failed. They are back, and so is a known issue that had been closed |
| The mutants `recovery-comes-without-its-charter` and `salvage-withholds-the-charter`, and the test of the delay after a recovery | Their mechanisms are gone. An upgrade restarts each member, which then lists its peers' charters before it takes a write |
| The other hostile and command tests of restores | As strict or stricter. `cluster restore --json` now lists every namespace as `unfinished`, so one assertion of that says nothing, but the rest of its test stands |
| The expected failures of an erased write and of an expired writer, which now assert those limits | As strict. Both already required that outcome, and 0.4.1's documents stated both limits |
| The simulator | Its thief is judged more strictly. A restore, during which some checks pause, now lasts until every honest member has the reopening charter. The hostile tenant's namespace is never closed |
| `abandoned::*`, `liar_metrics.rs` and the tests of transactions | As strict |
| `the_segments_of_a_copy_that_grew_apart…` | The same verdict, on a narrower load in which no key is written twice |
| A gateway's memory test, and the stock clients' long pipelines | They have longer timeouts, or read their evidence again. Their bounds and verdicts are the same |
| The promises | None is weaker |
| The threat model | It now trusts the operator's directory to remember restores, where 0.4.1 relied on clocks. It admits that an erased write which returns may never have been saved, which was always so. A salvage now stops the intact groups too, until the owner comes |
