# A server that was swapped in could be vouched for

The simulator's schedule `newcomer-vouched` found it during the switch of cores, so no release had it. Two of three honest
voters lacked a saved write, which failed the `Durable` check.

A server that is swapped in during a switch must merge twice: from the old group, and from its new one, which has saved writes
since. The old core marked its slots as merged after both. The new core does so after the first, and the rule for a vouch still
read that mark.

No newcomer may now be vouched for in a switch that has had a swap. The cost is that one which had already voted, and is
rebooted, must merge too. The mutant is `swapped-in-is-vouched-for`.
