# A whole run of the mutants

## The problem

The last large run had 459 mutants, and left ten uncaught. The catalogue had since grown to 672. A reader, a model that wrote none of them, ran them all on commit 86d4a52f.
It first added tests for five known escapes, and a mutant for the rule that intact members take no leftovers. That makes 673.

## They did not build

Six edits were no expressions, or had a type that could not be inferred. All mutants share one build, so none could be run. This had happened once before, since `cargo test` checks only that each edit applies.
CI now runs `quorate-lab mutants --check`, which compiles them.

## How they were run

`quorate-lab mutants` made the copy. It runs one test at a time and builds each package by itself, which would have taken hours. So a script built the copy once, for the whole workspace, and ran the same tests side by side.
Each test, schedule and seed that caught a mutant also passed without it. Most mutants of the simulator met only the schedules whose names fit their rules. Those of the model got 30,000 seeds.

The machine ran out of memory during the first run, which could fail a test for another reason. So the mutants whose tests use real servers or stores were run a second time.

| First result | Mutants |
|---|---|
| Caught by the test that it names | 588 |
| Caught by a schedule | 53 |
| Caught by a seed of the model | 9 |
| Its test no longer existed | 1 |
| Escaped | 22 |

All ten old escapes are among those caught. The new tests of five are in `hostile/preemption.rs` and `hostile/standings.rs`, and the other five already named tests that work.
The guess that a second check covers `declaration-outlives-its-wait` was wrong. With that mutant, a replica's watermark passes a saved write that it lacks.
The two mutants of the rule that accepts on disk decide a write are caught by their tests too.

## The escapes

None showed a bug in the product. Each but the last is now caught, which was seen on a second build.

| Mutant | Why it escaped | Now |
|---|---|---|
| `lookup-confirms-open-tops` | Its test demanded that a reply differ from a confirmation. Replies had gained a field, so they always differed | The test demands the exact answer |
| `listing-stops-short`, `order-outlives-its-set` | A newer line undid the edit | Each has a second edit |
| `swap-forgets-a-horizon` | After one swap, f+1 of the signers are still members, which now suffices | Its test also swaps two |
| `slow-voter-is-given-up` | A merge now waits for another reason | A new test has a voter wait |
| `drop-takes-the-next-write`, `drop-under-replaced-order` | Their tests race with a scan, and did not meet it on a busy machine | Their commits hold the log's turn until the scan has reached its next step |
| `bitmap-covers-later-erasures` | Not traced. It escaped in two runs beside other tests | Its test is unchanged, and caught it in ten of ten runs by itself |
| `first-clocks-decide`, `snapshot-ends-in-doubt`, `new-client-misses-a-revocation`, `expire-skips-its-write`, `restores-must-match` | Their tests on real servers no longer reach the rule, or only with some timings. That was not traced | Each has a direct test |
| `final-top-leaves-early`, `read-counts-as-a-promise` | 750 random histories no longer show them | Each has a direct test |
| `override-replayed`, `swap-is-no-loss`, `marker-without-condition` | The likely schedules passed. No seeds were tried | Each has a direct test |
| `gone-attempt-is-recalled`, `entry-dropped-early` | The model's seeds passed | Each names an existing test |
| `late-intent-not-shut-out` | The same. In the tests' registers, the rollback's promise alone shuts the intent out | A test demands the rollback's write |
| `copy-waits-for-a-writer` | Its test had been replaced | It names the successor |
| `copy-from-after-the-read` | A get takes an aborted attempt that is gone for a committed one. But by reading, it now looks for the abort receipt of any attempt that is gone, and every abort that sent an intent leaves one | The mutant is deleted. The rule stays, since `Copies::decision` requires it |

`marker-on-a-disk-counts` escapes if the build directory is in memory, since its test then has no disk. It was caught with that directory on a disk.
`endless-lists` failed one of its two tests, and the other ran until the process was killed. It now names only the first.

## A fault of the runner

`sim --directed` ignored `--threads` and `--max-failures`. The runner starts one such process for each core, so it had as many threads as the square of the cores, and each went through every schedule after its mutant was caught.
Nineteen of them raised the load of 32 cores to over 700. It now obeys both options.

## What is left

The runner has no time limit for a mutant that makes its test hang, and it stops at the first test that fails with no mutant.
