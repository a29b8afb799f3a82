# A `DEL` of 40 keys of 1 MB was refused

**Found by** an independent tester, a model. 0.3.0 took it.

A transaction's keys may hold 32 MiB, so that it keeps to its connection's memory. That limit was also put on a plain `DEL` or `MSET`, whose caller can't know what the keys hold.

All transactions' values now have [one total](requests-within-limits-kill-a-gateway.md), so one command outside `MULTI` may take the 128 MiB that large ones share. Past that it is still refused, and changes nothing.
Deleting the keys one by one would need no limit, but `DEL` is promised to be atomic, and each lock keeps its key's old value.

`one_del_takes_forty_large_values` shows it. While such a command runs, other large transactions may be refused as overloaded.

[One budget](../one-memory-budget.md) does not lift the limit. Each lock also writes its key's old value again, so a larger `DEL` would hardly end within the timeout. A fix needs locks that refer to the old value, which is a new stored format, and was not built.
`known_issue_a_del_of_over_128_mib_is_refused` shows what is left.
