# An attempt with many busy keys kept giving way

**Found by** a developer, a model, before any release had it. Four gateways with `--no-homes`, 20 ms from the servers, failed nine in ten `MGET`s of 20 keys that got 80 increments a second. 0.5.0 failed up to half.

**Cause.** There were two, and the first hid the second.

- [The cure for circles](updates-and-transactions-wait-in-a-circle.md) had an attempt give up its turns after every two rounds of waiting. Among 20 busy keys one is nearly always that late, so the attempt never had them all. In one trace 2 of 41 locks succeeded.
- A snapshot with a locker [locks sooner](mget-of-busy-keys-locks-too-late.md), and it had one even where no home could take the read.

**Fix.** An attempt waits a round for every two of its contested keys before it gives way, and at least two rounds as before. A gateway that does not look for homes gives its snapshots no locker.

These ran side by side, once, on eight cores of which the host took half. The last three rows are one debug build with temporary switches.

| Build | `MGET`s failed | Increments failed |
|---|---|---|
| Before both causes | 21 of 83 | 3 of 1,388 |
| With both | 39 of 47 | 9 of 1,440 |
| With the longer wait | 35 of 54 | 52 of 1,392 |
| Also with no locker | 22 of 82 | 9 of 1,410 |

The final debug build then failed 35 of 73, 19 of 88 and 29 of 83, where the faster build from before failed 19 of 100 and 22 of 95. So a smaller loss may remain.

**Tests.** `an_attempt_with_many_busy_keys_keeps_its_turns_while_one_is_late`, which failed without the longer wait, and `a_snapshot_has_no_way_home_at_a_gateway_without_homes`.

**Cost.** A true circle lasts longer if the attempt that must give way has over four contested keys, at worst until a turn lapses, as in 0.5.0. A lone gateway with `--no-homes` makes 0.5.0's passes again before it locks.

**What failed.** Taking away only the locker changed nothing. Neither did doubling the wait each time, nor dropping the rule for attempts that are locking.
The search began in the wrong commits, since a good build of d326cbb6 was taken for one of 32672602, which brought the first cause.

**What was left.** The known issue remained at about 0.5.0's level, until [a later fix](locked-reads-wait-for-each-other.md).
