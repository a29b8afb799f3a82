# A stopping gateway lost replies

Two independent testers, both models, found one half each.

## How it showed

After SIGTERM, 95 of a pipeline's 400 `MSET`s were answered, and the gateway exited with 0. And on a slow link, a `GETDEL` of 200 kB was applied, while its reply was destroyed by a reset.

## The causes

Commands that were held back went on getting more time, while the time to stop was fixed. And a connection was closed 250 ms after the kernel had taken its last reply. Input that
reaches a closed socket resets it, and the kernel then drops what it has not delivered.

## The fix

No reply after the signal renews a timeout, so every command is answered within one. A closing connection discards input until the peer has closed or acknowledged everything, for up
to the time to stop, or 60 s after a `QUIT` or a protocol error.

The kernel tells that only by `SIOCOUTQ`, which no library in use wraps, so this is one `unsafe` call. Waiting for the peer to close needs none, but an idle pool never closes, and every
restart would have taken 5.5 s.

`a_reply_that_is_on_its_way_outlasts_the_shutdown` runs on real processes, and `a_shutdown_answers_a_slowed_pipeline_within_one_timeout` in virtual time.
The cost is that a gateway whose client reads slowly takes longer to stop.
