# Callers with short timeouts starved the others on a hot key

An independent tester, a model, found it in 0.4.0.

## How it showed

At a round trip of 20 ms, 500 payments a second to one merchant had a timeout of 50 ms. Four callers of the same client with a timeout of 5 s committed 5 payments and lost 16. Alone they commit about 600.

## The cause

Transactions on one key share an attempt. If any caller gives up before the commit, the attempt must abort, since that caller has been told "not applied". Each retry took in new hurried callers, and aborted again.

## The fix

After such an abort, the remaining transactions are retried without newcomers, as they already were after other failures that newcomers can repeat.

Merging only transactions with similar deadlines was turned down. It needs a guess at how long an attempt takes, and a caller may give up before its deadline.

## Test and cost

`callers_that_keep_giving_up_do_not_starve_one_that_waits` failed before. Newcomers wait for one more attempt after such an abort.

The tester's script failed on 0.4.0, and then passed three times. The patient callers committed 161 to 168 payments and lost none, against 573 when the hurried ones pay another merchant.
