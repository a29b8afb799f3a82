# A script that resembled django-redis's waited past the timeout

**Found by** an independent tester, a model. In a stall of 8 s, calls of a deposit script waited for all of it.

**The cause.** The gateway learns the true outcome of django-redis's increment before it answers. It took any script that contained that `INCRBY` for it, even the manual's first example.

**The fix.** It compares whole scripts, line by line and without indentation, with the two of django-redis and the two of django-valkey. Those begin with a line break, so the manual's example differs from the shorter.

**The test** is `a_failed_increment_of_django_redis_gets_no_error_that_it_falls_back_from`, whose new rows failed before. If those packages reword their scripts, the gateway must follow.

**Reruns.** What first showed it failed on 0.4.0, and passed three times after the fix, and once as a control.
