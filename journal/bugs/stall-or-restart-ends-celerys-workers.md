# A stall or a graceful restart ended Celery's workers

**Found by** two independent testers, both models, in 0.5.0.

**How it showed.** SIGUSR2 or SIGTERM to a gateway made every idle worker exit, although it survived `kill -9`. A pause of two replicas for 3 s ended a busy worker each time, and 2 of 2,000 jobs were lost.

**The cause.** Celery takes every error reply for fatal, and only reconnects after a lost connection. A stopping gateway answered a waiting pop with `NOTAPPLIED`. In a stall, the pop or the `EXEC` that records its job timed out, and the job was then in neither place.

**The fix.** Both now *insist*. A try that is not applied through an outage, overload or a pause of the gateway starts again after 100 ms, for as long as its caller stays. A transaction of unknown outcome is resolved first.
A stopping gateway starts no pop, and closes the connection as Redis does.

| Option | Verdict |
|---|---|
| A null reply for a pop that met an outage | It would say that a list with elements is empty. At a stop, it would break a caller that waits for ever |
| Every `EXEC` of redis-py waits | redis-py's default gives up after 5 s and sends it again, so a payment could run twice. Waiting under 5 s would save no job in a longer stall |
| `LOADING`, which Celery takes for a lost connection | The worker survives, but its job is still lost |
| Know the record by its shape | Chosen. It comes on another connection than the pop, and Celery gives no name of its own. A `ZADD` and `HSET` of one member, or their removal, are harmless to send twice |

**Tests.** The gateway's tests `jobs`, and `test_celery_outlasts_stalls_and_graceful_restarts`, which fails on 0.5.0. `a_waiter_outlasts_an_outage_but_not_a_lasting_fault_or_its_gateway` now expects the close.

**Cost.** A pop can outlast its own timeout. A woken pop on several keys used to become an update of the first, and is now a transaction, since only that can be resolved.

**What is left.** As with Redis, a job is lost if the gateway is gone between its pop and its record. A worker that starts or reconnects during an outage exits, unless `broker_channel_error_retry` is set, and loses nothing.
