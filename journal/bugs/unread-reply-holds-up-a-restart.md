# One unread reply made a restart refuse everyone's writes

**Found by** an independent tester of 0.5.0, a model. Another showed it with a caller that read slowly over TCP.

**How it showed.** A worker had yet to read a reply when the gateway got SIGUSR2. Twenty other callers then waited for up to 5.5 s, and all of their `SET`s were refused as too old.

**The cause.** The old run waited three timeouts and a second for its replies to be delivered, as a stop does, and accepted nobody meanwhile. On a Unix socket a reply counts as delivered only once it has been read.

**The fix.** A restart waits half a second for a peer's reading. It waits longer only for one whose pipeline has a write. What the kernel already holds is still delivered after the close. [The journal](../restarting-a-gateway.md#whom-a-restart-waits-for) has the options, and what is left.

**Tests.** `unread_replies_of_reads_hold_up_a_stop_but_no_restart`, `a_restart_waits_for_a_slow_peer_only_if_its_pipeline_has_a_write`, and the tester's script in tests/known-issues/fixed.

**Cost.** One more limit on waiting. A large read on a slow link now loses its connection at a restart.

**The first fix lost popped jobs.** It also cut a writer that seemed to have taken nothing for half a second. A tester, a model, read an `LPOP` of 7 MB steadily at 2 MB/s, and got 3.9 MB: the kernel reports room only once a third of its buffer is free. Counting the socket's queue would still have cut a reader that pauses, so now no reply of a write is cut sooner than in a stop. A read that followed a write also made the gateway forget that write while the kernel still held its reply. It now asks the kernel there, which costs one `ioctl` each time that a connection's next pipeline begins with a read after a write, and was not measured. A writer that reads nothing holds up a restart again, as in 0.5.0. The tests are `a_restart_cuts_no_reply_of_a_write_however_its_reader_pauses` and `a_restart_cuts_off_popped_jobs.py`.
