# Testing 0.4.0, and then its fixes

The testers were models that wrote none of the code. They drove the unchanged programs from outside, and each find has a control that passes without its trigger.

## Three testers of 0.4.0

| Part | New bugs | What held |
|---|---|---|
| The core, under faults at f = 1, 2 and 3 | One more trigger of [a known stall](bugs/horizon-outlives-its-proof.md) | 19 recorded loads, with about 7 million answered calls, showed only known bugs: an absorbed put, lists that were called damaged, and lost disks beside merging liars |
| Gateways and clients | Six, among them [a failed scan](bugs/failed-scan-looks-finished-to-phpredis.md), [a delete with no cutoff](bugs/expire-and-rename-leave-no-cutoff.md) and [a past deadline](bugs/past-deadline-keeps-its-key-on-a-slow-clock.md) | About 98,000 pipelined calls, replayed on Valkey |
| The operator's tools | Nine, among them [an undone revocation](bugs/second-copy-undoes-a-revocation.md), [an import on a slow clock](bugs/slow-clock-expires-imported-keys.md) and [a copy of a refused write](bugs/copy-holds-a-refused-write.md) | Six upgrades, and 25 recoveries during changes of the map |

The recorded loads did not check scale, secrecy on the wire, limits, quotas, restores of groups or overrides.

## Three testers of the fixes

Each read a part of the changes, and had about 35 minutes. They found 14 bugs, of which the fixes had caused eight.

| Part | Found | What held |
|---|---|---|
| The core | Gaps in three fixes: [a clock that is ahead again](bugs/clock-that-was-ahead-drops-live-keys.md), [a proof that a restart lost](bugs/horizon-outlives-its-proof.md), and [a put that a refusal made unknown](bugs/kept-value-leaves-an-unknown-put.md) | 14 recorded loads with about 335,000 successful calls had no wrong answer, with no excuse for absorbed puts. Four had f = 3. Three had servers that garbled their messages |
| Gateways | Two gaps: [a recent deadline](bugs/recent-deadline-ends-no-write.md) and [searches of a long list](bugs/searches-of-a-long-list-stall-a-gateway.md). Six regressions: [a renamed stack](bugs/former-stack-cannot-be-renamed.md), [a swollen head](bugs/join-swells-a-short-stack.md), [a large `MSET`](bugs/large-mset-can-never-be-repeated.md), two of [intersections](bugs/cheap-intersections-count-as-slow.md), and [a TLS certificate](bugs/reload-takes-an-expired-certificate.md) | Lists that 0.4.0 stored, 2,000 callers on one list, failing homes, and the wallet on stock clients under faults |
| The operator's tools and the store | A gap: [a thief's key after a restore](bugs/restore-leaves-the-thiefs-key.md). Two regressions: [a starved stream](bugs/stalled-group-starves-a-stream.md) and [a restore beside a declared server](bugs/restore-beside-a-declared-member.md) | Stores, backups and exports of all four releases. Power cuts on ext4, XFS and Btrfs stopped no group |

The searches and the restore beside a declared server are still open. No tester has tried the fixes of the other twelve.

On `9226e0d6`, 40 of the earlier testers' scripts ran once more, and 38 passed. The other two wait for restored copies to vote, which those no longer do before `cluster restore`, so they reach no verdict. Adapted copies of both passed on earlier builds.
Of 97 new or changed tests of real processes, 93 passed in each of about 20 runs with several times more work than cores. One had a race of its own, and the other three are in [the list of bugs](bugs.md).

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
| Full disks ignore a revocation | The thief's sessions ended. But `revoke` itself [could not finish](bugs/revoke-never-ends-on-full-disks.md) |

## Three testers of `bd6f5267`

They found 16 bugs, and none needed a liar. Most followed the restore of a group.

| Part | Found | What held |
|---|---|---|
| The core | Six, among them [evicting-a-register-destroys-its-namespace](bugs/evicting-a-register-destroys-its-namespace.md), [erased-incarnations-make-a-group-lost](bugs/erased-incarnations-make-a-group-lost.md), [revoke-never-ends-on-full-disks](bugs/revoke-never-ends-on-full-disks.md) | Recorded loads at f = 1, 2 and 3 with liars, the largest with 132,561 successful calls. Secrecy on the wire and on disk, limits, upgrades and overrides. It did not check scale, secrecy between gateways, or most promises of gateways and bulk tools |
| Gateways and clients | Four: [delete-in-a-full-namespace-ends-no-write](bugs/delete-in-a-full-namespace-ends-no-write.md), [refusal-fails-merged-commands](bugs/refusal-fails-merged-commands.md), [read-ahead-uses-up-the-page-limit](bugs/read-ahead-uses-up-the-page-limit.md), [cheap-differences-count-as-slow](bugs/cheap-differences-count-as-slow.md) | About 16,000 commits on shared lists under faults, replayed on Valkey |
| The operator's tools | Six, among them [erased-charter-voids-saved-writes](bugs/erased-charter-voids-saved-writes.md), [replacing-list-is-swept-away](bugs/replacing-list-is-swept-away.md), [shared-key-outlives-a-restore](bugs/shared-key-outlives-a-restore.md) | Over 100 rounds of old, empty, moved or dead members, and 47 at upgrades |

## Three testers of the next fixes

Each had about 20 to 30 minutes. They found 15 bugs, and the fixes had caused 13 of them in whole or in part.

| Part | Found | What held |
|---|---|---|
| The library and bulk tools | An import that made its Redis evict keys, a stream that busy lists starved, and a restore that stopped between its deletes and its puts | Readers' backups, and the restore's new checks. No run had a liar |
| Gateways | Nine stalls or wrong refusals with no fault. Four came from the one change that shared out memory and threads | Three recorded loads, and memory, which peaked at 1.6 GiB |
| Replicas and the operator's commands | Two from garbage that counted against a namespace's share, and a thief that got in after a salvage | Six recorded loads with about 127,000 successful calls, five of them beside three liars. 129 changes of the map, and 56 restores |

The fixes that added a mechanism caused nearly all of these.

## Three testers of `f9761dba`

They found eleven bugs. None lost a saved write.

| Part | Found | What held |
|---|---|---|
| The core | [A bad summary](bugs/bad-summary-costs-a-running-server-its-disk.md), and [a put at a switch](bugs/switch-discards-votes.md) | 28 recorded loads with up to three groups, beside scans, backups and streams. They did not check restores, overrides, upgrades, quotas, expired credentials, logins, limits or overload |
| Gateways and clients | Five, among them [a script's time](bugs/script-keeps-its-first-time.md) and [starved transactions](bugs/plain-writes-starve-a-large-transaction.md) | About 37,000 operations replayed on Valkey, and 8,700 transactions with dropped futures |
| The operator's tools | Four, among them [a shut-out reader](bugs/shut-out-credential-reads-during-a-rotation.md) and [a revoked thief](bugs/unrecorded-revocation-comes-after-the-restore.md) that got in after a restore | 49 random restores from five releases. Ten more raised alarms, which the tester explained, but it repeated only one. No run had a liar |

## Three testers of their fixes

Each had 20 to 25 minutes. They found eight bugs, of which one commit of the fixes had caused two.

| Part | Found | What held |
|---|---|---|
| Credentials | [A restore that dropped keys](bugs/old-rotation-voids-restored-records.md), [a stalled rebuild](bugs/voided-record-stalls-a-rebuild.md), and a left-out thief that got in through a salvaged group | 83 of 84 runs with expired writers. The other met a documented wait |
| The core and the store | [A quiet namespace's cursor](bugs/live-stream-is-refused-at-a-move.md) | Reboots under load, bad summaries, and copies of mixed ages |
| Gateways | [Payments that ran twice](bugs/parked-rider-runs-a-payment-twice.md), two more cases of a script's old time, and a `SETTLE` that failed a `WATCH` | About 67,000 pipelined requests and 4,564 scripts, compared with Valkey |

No tester has tried `043b8b8a`, or the fixes after `a583df2d`.
