# A restart in place failed a call of each busy caller of redis-py's asyncio pool

**Found by** an independent tester of 0.5.0, a model.

**How it showed.** Twenty tasks shared a pool with retries off. At each SIGUSR2 nearly every one got a `ConnectionError`. The blocking pool failed in the same way on a Unix socket, now and then.

**The cause.** The gateway closed just behind a reply, since that pool's name is the blocking one's, which asks the kernel before it sends. The asyncio pool learns of a close only after its next command.

**The fix.** [A stray byte](../restarting-a-gateway.md#a-byte-behind-the-last-reply) goes with the last reply, and the pool then connects again.

**The same kind elsewhere.** A stop, and the close of a [retired](../failed-pipelines.md) connection, also come just behind a reply. Both send the byte too.

**Tests.** `test_a_restart_in_place_loses_and_doubles_no_call` now has both pools on TCP and on a Unix socket, and `redis_py_gets_a_sign_of_the_close_with_its_last_reply` has the bytes.

**Cost.** None on the data path. A hand-written client that gives redis-py's name must not take a line with no end for a reply.
