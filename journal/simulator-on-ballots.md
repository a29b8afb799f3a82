# The simulator on the core of ballots

## Decisions

- The oracle judges each replica's answer by rules of its own. If it used the product's tally, a mutant of that would break the judge too.
- A restore ends one history and begins another. Each key starts with what was decided before the oldest copy, and any higher
  write that was signed may take effect once.
- A fifth of the seeds start on disks of 0.3.0, since only an upgrade or a liar can bring an old put now.
- Convergence is demanded with a writer connected, because no replica can decide a key alone. A reader with no writer comes last.

## What fails

8 of seeds 0 to 1,999 fail, and 6 of 0 to 599 with `--eras`. None fails a check of safety. Release 0.3.0 failed about one seed
in 20,000. A seed's schedule changes with the code, so sweep again before using these numbers.

| Class | Seeds | With `--eras` | What is known |
|---|---|---|---|
| Several members merge, and a key is undecided | 393, 894, 1369 | 347, 485 | No writer has a quorum. The cause is not known |
| A key stays undecided beside a dead member | 231, 1071 | | In 1071 one of the three others holds a top that no valid signer signed |
| A switch stalls while members compare old records | 194 | 209 | In 194 a page has more lower tops than the shrunk bound on hints, so the listing always starts again |
| Another tenant's undecided key holds up a drain or a rebuild | 1233 | 72 | In 72 the sets can't be aligned until that tenant's writer comes |
| The run uses up its steps, at f = 3 or while draining | 1017 | 19, 374 | It may be only slow |

Of 1,000 new seeds, four stalled (900271, 900453, 900779 and 900884), and one found [a bug](bugs/move-hides-a-lost-group.md). On the
last build, seeds 0 to 699 ran again: 194 passed, 231 and 393 failed as before, and in 66 a call now missed its deadline.

The failure's report gives each member's wait and ledgers. Printing the covers in `end_merge`, and the candidates in `judge`,
found most causes. A peer that never answers one request has twice been the simulated cache's fault.

## Mutants

Of 21 mutants of the new core, seeds 0 to 189 caught 20, and each by seed 62. [A later run](mutants-on-ballots.md) covered most of the others.

## Transactions and restores

The bank has one history between each two restores, and each must be strictly serializable. After a restore, an account starts with the version that
had taken effect before the oldest copy. Each later version may take effect once, apart from the rest of its transaction, as the manual allows. None may whose
attempt never signed a commit, unless a write of its status record lacks its entry. Up to twelve more calls are aimed at the steps of a restore.
They count towards the limit of 24 calls, since the checker could not decide a history of 37.

The 89 such seeds among the first 600 with `--eras` passed, counting those with few waiters, and two mutants of transactions were run on half of them and failed eight.
Seeds did not catch `erased-entry-commits` among the first 1,600. It takes a lock that outlives its entry, and only one seed in eight has two groups.

On an earlier schedule, one seed's last transaction never got the turns of all its four keys, with 700 B of room for replies. By reading, the keys that have their turns keep that room from the others. The default is 128 MiB.

## Not covered

The sweep is about a two-hundredth of 0.3.0's, so it says little about rare faults. Only
one namespace's answers are checked, and the load is too light to show a copy that never catches up.
