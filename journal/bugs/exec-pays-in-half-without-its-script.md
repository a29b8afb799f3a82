# An `EXEC` paid in half if its script was loaded at another gateway

**Found by** an independent tester, a model. Balances of 100 and 0 became 100 and 50, and neither ioredis nor phpredis raised an error.

**The cause.** Each gateway has its own scripts. An `EVALSHA` with an unknown digest was queued, and failed alone inside `EXEC`. Valkey does the same, but there it takes a restart or a flush. Here a load balancer is enough.

**The fix.** It gets `NOSCRIPT` in place of `QUEUED`, so the `EXEC` aborts. Sharing scripts among gateways would still leave those that a cache has dropped. The comparison with Valkey now sends its unknown digest outside `MULTI`.
My first fix gave phpredis that code too. It returns `false` for it, which broke a chain of calls and left the connection inside `MULTI`. A caller that may be phpredis now gets `UNSUPPORTED`, which it raises.

**The test** is `an_unknown_script_fails_its_whole_transaction`, which failed before. The fix costs nothing.

**Reruns.** What first showed it failed on 0.4.0, and passed three times after the fix, and once as a control.
