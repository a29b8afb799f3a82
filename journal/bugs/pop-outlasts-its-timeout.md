# Idle workers lost jobs, since a blocking pop took its element after its own timeout

An independent tester of 0.5.0, a model, found it.

## How it showed

Forty redis-py workers ran `BLPOP high low 2` with a socket timeout of 2.2 s, which followed the manual. With no fault, at a round trip of 40 ms, they lost 6 to 8 of 100 jobs.

## Cause

Redis answers a pop by its timeout. Ours began its timer only after its first try, and began further tries until the timer's last instant. A try takes several round trips.
The longest waiter is served first, so among idle workers each job went to the one that was about to give up.

## Fix

The timeout counts from the pop's turn on its connection. The lookout times its own read of each key, and passes over a waiter that has less than six such reads' time left. The element goes to the next in line, or to that worker's next pop. A waiter that has let others go first takes its first try equally early.

A try that a fault slows can still outlast the timeout, so the manual now asks for a library's timeout above the pop's and the gateway's together.

## Test

`an_element_goes_to_no_waiter_whose_timeout_would_pass_before_its_reply` in crates/quorate-gateway/src/tests/blocking.rs, with the mutant `late-waiter-takes-the-element`.

## Cost

An element that comes in the last six round trips of a lone worker's wait is taken by its next pop, and so is that much later.
