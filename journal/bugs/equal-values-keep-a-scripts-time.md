# A script keeps its old time if its keys look unchanged

**Found by** an independent tester, a model, with no fault.

**How it shows.** A limiter of three calls, whose key was named by `TIME` and expired with its window, admitted 4 to 11 in 59 of 61 windows. Confirmed pushes went to a window's list after another script had taken it.
A slow script and a quick one both won the same second, by a declared key that expired at its end.

**The cause,** by reading. `Scope::run` goes back to an earlier run's time, and `try_now` takes a worker's result, if the keys have equal values. A key that was written and is absent again passes that test, as does one that the earlier run never read.

**The fix.** A run that has a time counts only for the versions that it was shown, and no run goes back to an earlier time. [The design](../script-time.md) has the options that lost.

**The tests** are `a_slow_script_does_not_commit_at_a_time_before_its_keys_last_write`, `a_script_does_not_take_a_deleted_key_for_one_that_was_never_written` and
`a_crowds_limiter_whose_key_expires_with_its_window_admits_no_more_than_its_limit`. The mutants are `script-keeps-an-old-time` and `script-answers-before-its-time`.

The second test used to delete its keys before the call, and to forbid them all. A time that is chosen ahead may rightly name such a key. So it now deletes each key after its window, and forbids a push that the deleter has missed.
