# Idle workers lost jobs, since a blocking pop took its element after its own timeout

An independent tester of 0.5.0, a model, found it.

## How it showed

Forty redis-py workers ran `BLPOP high low 2` with a socket timeout of 2.2 s, which followed the manual. With no fault, at a round trip of 40 ms, they lost 6 to 8 of 100 jobs.

## Cause

Redis answers a pop by its timeout. Ours began its timer only after its first try, and began further tries until the timer's last instant. A try takes several round trips.
The longest waiter is served first, so among idle workers each job went to the one that was about to give up.

## Fix

The timeout counts from the pop's turn on its connection. The lookout times its own read of each key, and puts a waiter that has less than six such reads' time left at the end of the line. A waiter that has let others go first takes its first try equally early.

My first fix never woke such a waiter. A second tester showed that a lone `BLPOP reply 1` at a round trip of 100 ms then answered null, although its element had come after 0.46 s.
So a lone waiter's try, or one that a fault slows, can still outlast the timeout, so the manual now asks for a library's timeout above the pop's and the gateway's together.

## Test

`an_element_goes_last_to_a_waiter_whose_timeout_may_pass_before_its_reply` in crates/quorate-gateway/src/tests/blocking.rs, with the mutant `late-waiter-takes-the-element`.

## Cost

The longest waiter is no longer always the first to be served.
