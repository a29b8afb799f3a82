# A home refused a wave that had only one timeout

**Found by** reading, beside the fix of the same fault at a wave's own gateway. No answer was wrong.

**How it showed.** At 40 ms, a pipeline of go-redis on 6 MB failed three times of three if one of its keys was hot.

**Cause.** A wave may rewrite only 4 MiB, unless smaller waves would have to share its timeout. Its home was not told which holds. So it refused the wave, which then ran at its origin, late and against the home's own attempts.

**Fix.** The wave says so in a flag that only pops used. The wire is the same, and a home of 0.5.0 ignores the flag of a wave.

**Tests.** `a_wave_may_hold_as_much_at_a_home_as_at_its_origin`, and `a_go_redis_pipeline_on_megabytes_times_out_at_its_home.py` in `tests/known-issues/fixed`.

**Cost.** The hot key's other writes wait for such a wave, as they did when it ran at its origin.
