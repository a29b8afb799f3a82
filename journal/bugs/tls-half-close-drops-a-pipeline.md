# A TLS caller that half-closed lost its pipeline

**Found by** a model that tested 0.4.1. It sent 500 `INCR`s and shut its side of the TCP connection with no `close_notify`. It got no reply, and at most 18 were saved. Plain TCP and Redis answer all.

**Cause.** Rustls reports such an end as an error, and any error of a read ended the connection with its commands.

**Fix.** That error is the end of the input, also while a full connection reads ahead. `close_notify` guards against a message that was cut short, but each request marks its own end, and an unfinished one is dropped.

**Test.** `a_pipeline_is_answered_after_a_half_close_without_close_notify` got no reply before.
