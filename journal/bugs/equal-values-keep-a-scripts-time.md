# A script keeps its old time if its keys look unchanged

**Found by** an independent tester, a model, with no fault. It is open.

**How it shows.** A limiter of three calls, whose key was named by `TIME` and expired with its window, admitted 4 to 11 in 59 of 61 windows. Confirmed pushes went to a window's list after another script had taken it.
A slow script and a quick one both won the same second, by a declared key that expired at its end.

**The cause,** by reading. `Scope::run` goes back to an earlier run's time, and `try_now` takes a worker's result, if the keys have equal values. A key that was written and is absent again passes that test, as does one that the earlier run never read.

**An unfinished fix** is [a patch](../../experiments/scripts/reuse-runs-by-version.patch) for c3ae0873. It compiles, but no run of its tests is recorded.

**The tests** are `known_issue_a_slow_script_commits_at_a_time_before_its_keys_last_write` and `known_issue_a_script_takes_a_deleted_key_for_one_that_was_never_written`.
