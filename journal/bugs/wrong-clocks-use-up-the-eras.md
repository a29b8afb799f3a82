# Clocks near the year 2106 could use up the eras

**Found by** a model, by reading. It was not shown on real processes.

**How it would show.** If more than f servers' clocks stood in the last seconds that 32 bits can count, one `revoke` took the last era. No revocation, rotation or restore of that namespace could follow, even once the clocks were right.

**The cause.** An era's number is the time in seconds, and only a time that did not fit was refused.

**The fix.** A clock past the year 2099 numbers no era. That leaves over 190 million numbers after any wrong clock. Using the highest allowed number in its place lost, since eras would then be ahead of the clocks for good, and a restore could repeat one.

**The cost.** The commands fail while the clocks are that wrong.

**The test** is `no_clock_uses_up_the_eras`.
