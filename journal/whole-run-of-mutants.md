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

## The runs for 0.5.0

The catalogue had grown to 876, and most of the code had been redesigned. A model that wrote none of the mutants ran them all three times.

### The runner

The runner now does what the script did. It builds the needed targets of the whole workspace once, and hunts `--jobs` mutants at a time.

| Choice | Why |
|---|---|
| The tests' own profile, in place of `--release` | It is the build that CI tests, and its dependencies are the same. The copy's `.cargo` had also doubled the compiler's flags, so it is no longer copied |
| A control runs only once a mutant has failed, and once for all mutants | The 809 mutants with a test named about 440 distinct ones |
| One process for each schedule, and `schedule` in the catalogue | The schedules take about a second each, and there are over 150. With none recorded, the simulator's 67 mutants took over half of the first run's 45 minutes, with 8 jobs on a very busy machine |
| No seed is recorded | Any change of timing makes it another history. The model's nine mutants all fall by seed 2,021 |
| 300 s for a run, and 8 GiB for a process | One mutant hangs its test, and another allocates without end |
| A failing control is reported as `UNJUDGED`, and the run goes on | It used to end the run |

### The first run

It ran on commit 4ffba7d4.

| Result | Mutants |
|---|---|
| Caught by the test that it names | 775 |
| Caught by a schedule | 58 |
| Caught by a seed of the model | 9 |
| Its test failed with no mutant too | 23 |
| Escaped | 11 |

**No mutant whose test runs a script could be judged.** Two mutants edited `prelude.lua`, so the runner put a Rust `if` into Lua. That compiled, since the file is only included, and every script in the copy then failed.
This caused 22 of the 23. Both now edit the `include_str!`, and the runner refuses an edit outside Rust. All 22 are caught.

**The other was a flaky test.** `a_stream_of_appends_has_each_element_once_and_follows_any_other_edit` failed 14 of 98 runs under load, always after an edit that left the list with no pages.
It demanded that the second append be printed by itself. But a list with no pages is printed whole, and a push may leave its spill to a later one. The stream's copy was always right.
After those two edits the test now appends until the list has pages, and then makes the old demand. It passed 60 of 60 runs.

No escape showed a bug in the product. Each is now caught.

| Mutant | Why it escaped | Now |
|---|---|---|
| `restore-ignores-a-write-after-its-check` | Its test writes a key while the restore reads a part for the second time. A restore had gained a reading before its comparison, so **the write no longer came after the check** | The test waits for the third reading. So does `a_restore_resumes_while_its_keys_expire` |
| `unparsed-write-outlives-remedy` | A pipeline had become deeper, so **the test's write no longer reached the backlog**. The edit also left the write an early enough bound | The test has a longer pipeline too, and the edit moves that bound |
| `merge-writes-before-checking` | A small, fresh backup has all its keys among its changes, which are read after its ranges. So the damage always came before the first key | A new test damages each part in turn, beside a long list, whose pages come last |
| `answers-are-not-hints` | Its test passes with it. That was not traced | A new test lets the lookup settle the key, and has a control with no higher write |
| `generation-repeats` | Its test on real servers passes with it. That was not traced | A direct test |
| `intact-members-take-leftovers` | The dropped keys stay away even if the leftovers are taken, probably since a salvage now doubts them. But the salvage would wait for a silent old owner | A test of that wait |
| `endorses-before-a-switch` | A member that has switched does not vote, and only a voter endorses | A second edit, and the test also switches during the grace |
| `revoked-writers-ceiling-is-relayed` | Authenticating the credential checks its access again | A second edit |
| `thief-gets-promises` | A writer with no share of the data key is refused before its prepare is looked at | A second edit |
| `inherited-certificates-unsaved` | Learning each inherited certificate marks it as new too | A second edit |
| `full-table-waits-for-the-minimum` | Any open top on the agenda now gets one lookup | A second edit, where a full table puts them there |

So the last five rules each have two guards, and no test shows that the first is needed by itself.

Two gaps from [the second reading](second-reading-of-the-second-speed-work.md) were closed too. The rule that a newcomer waits for the old group only once has a test and two mutants.
The idle scenario of a peer that keeps taking incarnations is back, with its verdicts on the watermark. Its old verdict that such a peer is no longer listed can't be, since the product now lists it when writers rest. The test demands exactly one listing for each incarnation.

`columns-agree-with-too-few` now names its direct test. The first schedule that failed with it had only been unable to stage its case.

### The runs on the release's code

With the schedules recorded, a run takes 12 to 15 minutes with its build, on 10 jobs of a busy machine.

| Result | 0bdc85c1 | 9cae0601 |
|---|---|---|
| Caught by the test that it names | 817 | 820 |
| Caught by a schedule | 57 | 57 |
| Caught by a seed of the model | 9 | 9 |
| Its test failed with no mutant too | 0 | 0 |
| Escaped | 1 | 0 |
| All | 884 | 886 |

Both had the change to `columns-agree-with-too-few`. The one escape was `intact-members-take-leftovers` again. Its new test raced with the old owners' erasing of their leftovers, and while a quorum of them has some, nobody waits for the last.
The test now waits for that, as it did in the last run. It then passed 20 of 20 runs, and failed 5 of 5 with the mutant. No mutant was deleted or left out.

### What a catch does not show

- `backup-builds-on-a-lost-part` is caught by the time limit, since its test waits for a restore point that never becomes whole. `endless-lists` is caught by an abort under the limit of memory.
- `lookup-answers-unmerged-slots` and `no-swap` are caught by a panic. The first is an `expect` in the product, so no test shows the wrong answer that its rule prevents.
- A schedule's own demands are reported as `Liveness`. `join-takes-the-highest-horizon` and `slots-dropped-early` were seen to cause only a wait that does not end, and no loss.
- A rule with no mutant is not covered. The catalogue was not compared with the code's rules.
