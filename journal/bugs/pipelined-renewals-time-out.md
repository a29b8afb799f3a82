# A pipeline of renewals was not slowed, and mostly failed

An independent tester of the fix that made renewals transactions, a model, found it. That fix had caused it.

## How it showed

With no fault, one connection pipelined `EXPIRE` over 2,000 keys of 10 kB, three times. 1,540 of the 6,000 succeeded, and 1,090 ended as unknown.

## The cause

The gateway's window admitted each as one update of one value. A renewal reads its value twice, and writes it as a lock, into a status record that others share, and for good.

## The fix

An update that may renew its key counts as a transaction in the window's load, and as 16 values in its bytes. The gateway can't know beforehand whether the key has a deadline, so it goes by the commands.

The factor is empirical. With 8, up to a quarter of the renewals of 500 kB still failed. To raise the expected size only after a renewal had ended was tried too, and let the first burst through.

## Tests

`an_update_that_may_renew_its_key_counts_as_the_transaction_that_it_becomes` fails without either half. The tester's script passed three times with values of 10 kB, and three times with 500 kB.

## Cost

Pipelines of `EXPIRE`, `PERSIST`, `GETEX`, `GETSET` and `SET` with `XX` or `IFEQ` have fewer commands in flight, even on keys with no deadline. Their rate was not benchmarked.
A new connection still starts with 16 at once, before it has seen a value. That was not tried with large ones.
