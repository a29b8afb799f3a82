# One unread reply made a restart refuse everyone's writes

**Found by** an independent tester of 0.5.0, a model. Another showed it with a caller that read slowly over TCP.

**How it showed.** A worker had yet to read a reply when the gateway got SIGUSR2. Twenty other callers then waited for up to 5.5 s, and all of their `SET`s were refused as too old.

**The cause.** The old run waited three timeouts and a second for its replies to be delivered, as a stop does, and accepted nobody meanwhile. On a Unix socket a reply counts as delivered only once it has been read.

**The fix.** A restart waits half a second for a peer's reading. It waits longer only for one whose pipeline has a write, while that keeps reading. What the kernel already holds is still delivered after the close. [The journal](../restarting-a-gateway.md#whom-a-restart-waits-for) has the options, and what is left.

**Tests.** `a_peer_that_reads_nothing_holds_up_a_stop_but_no_restart`, `a_restart_waits_for_a_slow_peer_only_if_its_pipeline_has_a_write`, and the tester's script in tests/known-issues/fixed.

**Cost.** One more limit on waiting. A large read on a slow link now loses its connection at a restart, and so does a writer that has stopped reading with more than its socket holds.
