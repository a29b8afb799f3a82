# After one slow run, a script's pipelines on a hot key were never merged again

**Found by** a tester, a model. It came from [sending slow scripts to their hot key's home](merchant-waits-twice.md), and no release had it.

**How it showed.** One payment with a long basket took a few milliseconds. From then on about 190 of each pipeline's 200 payments were refused under go-redis, and redis-py's took 16 to 20 s in place of under one.

**Cause.** A slow script joins no wave, and only a run at its own gateway shows that it is quick again. Its runs were now all at the home.

**The fix.** The gateway forgets that a script was slow when it sends that home, which has its own flag. So a script that stays slow can join waves there, as one always could whose first run was at a home.

**Test.** `a_script_with_a_hot_key_goes_home_although_its_last_run_was_slow` has one more assertion, which failed without the fix.
