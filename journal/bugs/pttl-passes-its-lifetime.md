# `PTTL` gave more than the key's lifetime

**Found by** a tester, a model. It came from giving a run the time of the deadlines that it has taken for passed, and no release had it.

**How it showed.** A rate limit's script gave a key 1,000 ms, and about 15 of 4,000 replies were up to 1,017.

**Cause.** One member of an attempt found the key expired ahead of time, ran at that deadline, and wrote it again. The next was shown a value, and so ran at the present, which was earlier.

**The fix.** A run goes by the latest such time of all its keys, and not only of the absent ones. That may also be a time that another gateway's script has read, if that is within the clocks' tolerance.

**Test.** `a_run_is_no_earlier_than_the_deadlines_of_the_keys_that_it_finds_expired` no longer tells absent keys from others, which was the mistake. Only the tester's script was seen to fail without the fix.
