# A restart in place failed a call of each busy caller of redis-py's asyncio pool

**Found by** an independent tester of 0.5.0, a model.

**How it showed.** Twenty tasks shared a pool with retries off. At each SIGUSR2 nearly every one got a `ConnectionError`. The blocking pool failed in the same way on a Unix socket, now and then.

**The cause.** The gateway closed just behind a reply, since that pool's name is the blocking one's, which asks the kernel before it sends. The asyncio pool learns of a close only after its next command.

**The fix.** [A stray byte](../restarting-a-gateway.md#a-byte-behind-the-last-reply) goes with the last reply, and the pool then connects again.

**The same kind elsewhere.** A stop, and the close of a [retired](../failed-pipelines.md) connection, also come just behind a reply. Both send the byte too.

**Tests.** `test_a_restart_in_place_loses_and_doubles_no_call` now has both pools on TCP and on a Unix socket, and `only_a_recent_redis_py_gets_a_sign_of_the_close_with_its_last_reply` has the bytes.

**Cost.** None on the data path. A hand-written client that gives redis-py's name must not take a line with no end for a reply.

**The first fix made older releases worse.** It sent the byte to all that gave the name of redis-py or valkey-py, and only 8.2.1 had been tried. A tester, a model, found that most others then never see the close. Their asyncio pools ask `at_eof()`, which is false while a byte is buffered, and the blocking pools of 7.4 to 8.1 ignore pending data under RESP3. Of 100 closes, 77 to 100 failed a call, where at most 8 had. Now the byte goes only to redis-py whose `LIB-VER` is 8.2 or later, and not to 99.99.99, which any release gives if it can't find its number. The others get the close of 0.5.0, and keep this bug. The test above has the releases, and so has `a_stray_byte_hides_a_close_from_older_libraries.py`.

**What is left.** With twelve clusters on four busy cores, the asyncio pool of 8.2.1 lost a call within 40 restarts in 4 runs of 6, and in 6 of 6 before the byte was limited. The cause was not traced. The closes by the clock, at 100 and 250 ms, are the likely one.
