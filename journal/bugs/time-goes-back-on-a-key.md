# `TIME` went back on a key

**Found by** an independent tester, a model. With one gateway 80 ms ahead, which counts as right, a token bucket granted 333 in place of 61.

**The cause.** Each gateway gave its scripts its own time, and nothing related two scripts of one key. `Times::advanced` also brought back a fast clock that the servers had just overruled.

**The fix.** A version stores the time of the script that wrote it, and the next script [waits](../script-time.md) until its own time has passed that. The servers' clocks now overrule a fast gateway's, so that wait is rare.

**Tests.** `the_time_never_goes_back_on_a_key_in_a_crowd` and `a_script_waits_for_the_time_of_its_keys_last_script_unless_that_is_far_ahead` failed before. The mutant is `script-passes-a-stored-time`.
`the_format_is_pinned` has the stored form.
