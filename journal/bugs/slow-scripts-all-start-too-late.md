# In a crowd of slow scripts, nearly all timed out

**Found by** an independent tester, a model. [Starting a few at a time](a-crowd-of-workers-starves-a-gateway.md) had not been enough on a core that other programs used.

**The causes.** A run's head start was counted by the wall clock, so runs overlapped there. That was the first guess, but an idle core collapsed too. In a standing queue each run reached the front just before its deadline, and used the core in vain.

**The fix.** A head start counts the gateway's CPU time. A run starts only with twice the time that its script last took, or half of what it had when it began to wait, whichever is less.

These are the successes of 32 callers in 10 s, with a script of about 0.1 s, on one core of a busy machine. Each is one run.

| Beside | Before | After |
|---|---|---|
| Its own servers | 11 | 79 |
| Those and two busy loops | 9 | 46 |

**Tests.** `slow_scripts_get_their_head_starts_on_a_core_that_others_use` and `a_slow_script_that_could_not_end_in_time_is_not_started` failed before.

**Cost.** A quick run of a script that was last slow can be refused with time to spare. On busy cores, endless scripts hold up the line for longer.
