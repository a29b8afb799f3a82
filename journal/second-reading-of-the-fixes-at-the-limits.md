# A second reading of the fixes at the limits

A model that wrote none of the changes from 299043c9 to 2f81a2d8 compared the changed tests with their earlier forms, took fixes out, and ran the new mutants.
It found two bugs of the product, one test that passed without its fix, five rules that no test guarded, and three tests that had lost a little. It found no loss or wrong answer. No new faults or seeds were run.

## The bugs

**A restart in place made no check.** 43ce6eb9 hid `--check` from `--help`, but a gateway runs the check only if the help names it. So SIGUSR2 again ended a gateway whose secret was piped or whose file was missing.
Two tests of `gateway::restarts` failed on that commit, and passed once the option was shown.

**A new client did not wait for the last member's clock.** Beside a liar and one wrong clock, three answers can show a false skew. `Clock::advance` then gave a second to the members that it had asked, but none to one whose session was still opening. The call failed at once, as not applied.
On virtual time, a new client whose fourth member was 100 ms late got `ClockSkew`. It succeeded once the round also waited for members that it had not asked. With a member down, a true skew is then reported a second later.

That can explain the 3 failures in 1,080 runs of [`a_wrong_clock_expires_nothing_early_and_serves_nothing_late`](testing-the-speed-work-of-0.5.1.md), whose client is new and whose puts need only three members.
So can a member that stalls for over a second. The promises let a wrong clock fail a call, so there the test demands more than they do. The three failures were not traced, and the test is unchanged.

## The changed tests

| Test or actor | Verdict |
|---|---|
| `count_losses` | Stricter. It counts fewer losses, so fewer runs are excused |
| `needed_liars` | Unchanged. The edit in experiments/followers-take-turns.patch is looser, since it also gives help when a member waits only in the hostile namespace. It must not come in as it is |
| The simulator's search for a remedy, and `Shortage` | As strict. The run fails whatever the search finds, and older callers still get no free space |
| Five mutants whose text or test changed | Each breaks the same rule, and is caught. None was deleted |
| The store's three tests of damage | One is stricter, and one keeps its frames' length. The third still judges each single bit, and only its count of reports now needs longer damage |
| The pin of `log-4` | Allowed, since no release has that name |
| `an_entry_that_was_never_added_reads_as_aborted_for_eight_eras` | The same verdicts, with ballots that name the restore. A new model covers the histories with none |
| `redis_py_is_not_cut_off_while_it_sends` | As strict. It still compares every byte |
| `test_a_restart_in_place_loses_and_doubles_no_call` | Stricter, with three more recipes. Its asyncio pools meet 10 restarts, where the known issue had up to 20, but a test on virtual time pins that fix |
| `a_script_that_parses_an_element_of_each_of_many_long_lists_needs_few_runs` | **Restored.** Its successor bypasses `Runner` and the CPU limits |
| `many_locked_reads_leave_themselves_time_from_their_first_try` | **Tightened.** It counted entries in place of the function's runs, and now counts both |
| The payers of `a_gateway_splits_no_transaction_that_was_open_in_a_restored_copy` | **Tightened.** They also connected again after a minute with no answer, which used to fail the test. Only a close lets them now |
| The skewed replicas of the library's tests | Stricter. They now lie in both replies that have a clock |
| The older stages of tests/promises | The same rules. Spans and reads give the same edges in `Precedence` |
| The three ported loads | Their checkers have the testers' rules, but for [the stated differences](testers-loads.md). The rules were compared, and not the model of Redis, the search or the faults |
| Known issues that became ordinary tests | The same verdicts. The one of busy keys is stricter |
| Two scripts of known issues | They must fail, and have new triggers: 12 keys for 20, and three other seeds. No test keeps the old triggers passing |

## Fixes taken out

Each edit lay behind its own switch in one build, so each was tried alone, beside a run with none.

| Taken out | Its test |
|---|---|
| The second pool of places, leaving once given up, and the full retreat | Each failed |
| Leaving as a link comes up, staying recallable, a slow script's trip home, the wave's flag, and standing aside | Each failed |
| The doubling of waves in held.rs, giving up in listener.rs, and reading two clocks at one instant | Each failed |
| The hash of Lua's strings | Failed, with 481 ms against 28 |
| `excuse_late` | **Passed.** Its wait of 300 ms did not show the bug. It now also waits 500 and 700 ms, and without the fix a member with 910 ms fails after 500 |
| The wake of an attempt that is given up | **Passed.** The test allowed nine rounds. It now allows four, and takes five without the wake |
| A home's use of each connection's workers, and its note of a failed write | **No test failed** but the two new ones in forward/tests/hosts.rs. The others cover `Workers` and `Sharer` alone |

All 17 mutants that are new or changed were caught by their own tests. `restart-ignores-its-check` could be judged only with `--check` shown.

## A wave's summary

[The rule](bugs/reader-waits-for-a-crashed-wave.md) is sound by reading. A lock that is missing means that nothing was validated, provided that the entry is still open afterwards. The hash and the lowest watermark confirm no more than the listed premises would.
That proviso and the watermark had no test or mutant. They now have `no_reader_takes_a_tidied_key_for_a_lock_that_a_wave_lacks` and `a_summary_is_confirmed_only_if_each_of_its_premises_would_be`, which catch `summary-passes-a-decided-wave` and `summary-ignores-horizons`.
The first test passed under its mutant while it waited a fixed half second. It now waits until the reader asks for the key.

## Runs

At a load of over 150, the restored test passed 200 times, and the two tests of hosts and the test with the payers 20 times each. The stages of tests/promises and the tests of stock clients were only read.
