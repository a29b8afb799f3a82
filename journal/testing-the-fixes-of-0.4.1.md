# Testing 0.4.0, and then its fixes

The testers were models that wrote none of the code. They drove the unchanged programs from outside, and each find has a control that passes without its trigger.

## Three testers of 0.4.0

| Part | New bugs | What held |
|---|---|---|
| The core, under faults at f = 1, 2 and 3 | One more trigger of [a known stall](bugs/horizon-outlives-its-proof.md) | 19 recorded loads, with about 7 million answered calls, showed only known bugs: an absorbed put, lists that were called damaged, and lost disks beside merging liars |
| Gateways and clients | Six, among them [a failed scan](bugs/failed-scan-looks-finished-to-phpredis.md), [a delete with no cutoff](bugs/expire-and-rename-leave-no-cutoff.md) and [a past deadline](bugs/past-deadline-keeps-its-key-on-a-slow-clock.md) | About 98,000 pipelined calls, replayed on Valkey |
| The operator's tools | Nine, among them [an undone revocation](bugs/second-copy-undoes-a-revocation.md), [an import on a slow clock](bugs/slow-clock-expires-imported-keys.md) and [a copy of a refused write](bugs/copy-holds-a-refused-write.md) | Six upgrades, and 25 recoveries during changes of the map |

The recorded loads did not check scale, secrecy on the wire, limits, quotas, restores of groups or overrides.

## Suspects

| Suspect | Result |
|---|---|
| A copy holds a transaction whose commit reached one server | [Real](bugs/copy-holds-an-aborted-transaction.md) |
| An export holds a write that is later refused | [Real](bugs/copy-holds-a-refused-write.md) |
| `Client::execute` on several keys skips a write | [Real](bugs/command-on-several-keys-skips-a-write.md) |
| phpredis takes a failed scan for a finished one | [Real](bugs/failed-scan-looks-finished-to-phpredis.md), and it then shifts every reply |
| A repeated `rotate --keep` locks a credential out | [Real](bugs/resumed-rotation-keeps-the-thiefs-key.md) |
| A vote names the wrong incarnation | [Its test passes](bugs/vote-in-a-later-incarnation.md) on the unchanged code |
| A write that was saved under `WATCH` is lost | Not seen in about 5,700 such writes, 1,761 of them through redis.asyncio beside killed gateways and stalls. Retries were off, and redis-rs was not run |
| A history has a cycle | Not seen in nine runs with about 107,000 confirmed calls. Absorbed puts gave two cycles in another load |
| Full disks ignore a revocation | Not tried |
