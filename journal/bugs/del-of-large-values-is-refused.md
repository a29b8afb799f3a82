# A `DEL` of 40 keys of 1 MB was refused

**Found by** an independent tester, a model. 0.3.0 took it.

A transaction's keys may hold 32 MiB, so that it keeps to its connection's memory. That limit was also put on a plain `DEL` or `MSET`, whose caller can't know what the keys hold.

All transactions' values now have [one total](requests-within-limits-kill-a-gateway.md), so one command outside `MULTI` may take the 128 MiB that large ones share. Past that it is still refused, and changes nothing.
Deleting the keys one by one would need no limit, but `DEL` is promised to be atomic, and each lock keeps its key's old value.

`one_del_takes_forty_large_values` shows it. While such a command runs, other large transactions may be refused as overloaded.

[One budget](../one-memory-budget.md) does not lift the limit. Each lock also writes its key's old value again, so a larger `DEL` would hardly end within the timeout. A fix needs locks that refer to the old value, which is a new stored format, and was not built.
`known_issue_a_del_of_over_128_mib_is_refused` shows what is left.

## A `DEL` within the limit times out

An independent tester of 0.5.0, a model, found that 120 values of 1 MiB always time out 40 ms from the servers. They were read in waves of 4 MiB, whose 29 rounds alone took most of the timeout.

A wave may now bring as much as the transaction already holds, so those values take five rounds: `large_values_that_fit_take_few_waves_and_none_brings_more_than_is_held`. What is in flight can then reach what has been counted, where it was 4 MiB.

That was a wrong guess at the whole cause, and the tester's script still fails. With no timeout, on eight cores that lost a quarter of their time, 30 values took 1.9 and 2.3 s, against 1.7 and 2.9 before. Sixty took 2.6 and 8.4 s, against 9.9 and 10.5.
Those runs are too noisy to show the gain, but they show that the rounds are the smaller part. The rest is most likely the locks, which send every old value to each server.
