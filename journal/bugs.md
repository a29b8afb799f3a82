# The list of bugs

This is the current list, for anyone who tests Quorate. [The README](../README.md#known-issues) has each open bug's test, and what a user can do about it. This page adds the causes, the figures and what was tried.
Fixed bugs have their files in [bugs](bugs). A letter and a number name a bug that independent testers, all models, found in 0.2.0. [Another entry](known-issues-of-0.5.0.md) sorts the older tests by what a fix would take.

## Lost data, wrong answers and security

| | Bug | Tried so far |
|---|---|---|
| Job queues | Celery and Dramatiq keep their jobs in one hash, which holds 1 MiB. Their stock brokers drop a job that it refuses. With the recipes, Celery still drops one whose record a full namespace refuses, and Dramatiq a next step or a callback | [The recipes](../docs/redis-clients.md#job-queues) refuse the producer or stop the worker. Paged hashes would be a feature |
| Failed pipelines | A first pipeline of which only one write has arrived looks like a caller that waits for each reply. A library whose retries are on sends again what crosses a close, and node-redis by default sends what it had yet to write. A write that another gateway has ended is refused even if its library hides errors | [failed-pipelines](failed-pipelines.md#what-is-left) |
| phpredis's limits | A key or a value past its limit gets `ERR`, which phpredis hides. Programs that give no name match on that code, and nothing tells them from phpredis | [phpredis-hides-a-limit](bugs/phpredis-hides-a-limit.md) |
| Restore points | A restore keeps its point with a file in the backup, which it may be unable to write. Nothing shows when a point that 0.5.0 misdated was made | [overwrite-deletes-what-it-cannot-put-back](bugs/overwrite-deletes-what-it-cannot-put-back.md), [clock-jump-misdates-points](bugs/clock-jump-misdates-points.md) |
| Closing a namespace | Once an outdated copy of the owner's file has reopened, `share` or `revoke` with the latest copy takes that rotation for the whole history. A lost member that is down when an offline salvage is delivered is not held | [reopen-trusts-a-partial-record](bugs/reopen-trusts-a-partial-record.md), [salvage-leaves-a-namespace-open](bugs/salvage-leaves-a-namespace-open.md) |
| A repeated data key | If clocks were fast only after a restore's copies were made, and the owner's record is lost, a later rotation repeats an erased key if it begins in the very second of that one's number | [reopening-repeats-a-data-key](bugs/reopening-repeats-a-data-key.md) |
| Going back | 0.5.0 changed its ledgers and kept the format's name, so 0.4.1 takes them for damage | Neither can be changed: [old-release-calls-an-upgraded-store-damaged](bugs/old-release-calls-an-upgraded-store-damaged.md) |
|  | A Redis that is at its `maxmemory`, and has an eviction policy, evicts a few keys for the connection of `import --from` before that refuses it | Any connection does that |
| A3 | A lifetime counts from a moment between its call's beginning and its write, so a slow write shortens it | [lifetime-counts-from-an-old-reading](bugs/lifetime-counts-from-an-old-reading.md) |

## Found in 0.5.0, with no fix tried

Independent testers, all models, showed these on the release's programs. The causes and the cures come from reading the code.

| | Bug | A likely cure |
|---|---|---|
| Slow scripts at a home | Each caller [now has its own workers](bugs/home-fails-what-its-origin-could-run.md) there, and no quick call fails. About one in fifteen still takes over 250 ms, which was not traced | Slowness is a habit of a script's source, so a quick call of it waits 100 ms for its trial while it holds its key |
| Crowded homes | A home [stands aside](bugs/crowded-home-keeps-its-keys.md) only once it has failed writes, returns after a minute, and does not notice a slow processor | Choose homes by their speed |
| Cold starts | Sixteen gateways at 30 ms need 400 to 700 ms to meet, list themselves and find their home, and [the first payments](bugs/recalled-payments-stay-in-line.md) have only the rest of their timeout. A provider's return failed payments [only on machines that were nearly full](where-the-time-goes.md) | Join the roster at the start, which would let an idle or distant gateway become the home |
| Reads without homes | Each gateway locks an `MGET`'s busy keys for itself. In the test's load, a quarter of the reads of 12 keys time out, and one in 25 of those of 20 | Reading while the locks are awaited cured most: [locked-reads-wait-for-each-other](bugs/locked-reads-wait-for-each-other.md) |
| Slow `DEL`s | Each lock writes its key's old value again, so 120 MiB are sent to every server | [Fewer rounds of reads](bugs/del-of-large-values-is-refused.md#a-del-within-the-limit-times-out) did not cure it. It needs locks that refer to the old value |
| One stalled namespace | A newcomer adopts a set only once every namespace has merged. [A revoked writer's write on one voter](bugs/unbacked-write-stalls-a-newcomer.md) stalls it while another is down, and so can a liar that it needs | Let only that namespace wait. [A model](one-stalled-namespace.md) shows that to need a new format of the map or the store |
| Unreadable tops | A member that can't read a top which no honest peer has agrees with no candidate, so beside f faults the key is blocked | None is known: [unreadable-top-hides-its-child](bugs/unreadable-top-hides-its-child.md) |

## Other stalls, and limits that don't hold

| | Bug | Tried so far |
|---|---|---|
| Dramatiq | Its stock script calls `KEYS` once in 1,000 calls after a process has stopped, and a script may not list keys | [The broker that avoids it](../docs/redis-clients.md#job-queues) |
| Ended thieves | A write that a thief gave to one member with no prepare blocks its key once the credential has ended, while another member is down. Listings, exports and backups then fail, until `revoke` | [expired-writers-write-blocks-its-key](bugs/expired-writers-write-blocks-its-key.md) |
| Old restores | After a restore by 0.4.1 or earlier, an erased charter that returns before `namespace reopen` can void unfinished writes. One blocks its key while a member is down, and those of two signers that the charter has forgotten block it with no fault | [old-restores-rival-writes-block-their-key](bugs/old-restores-rival-writes-block-their-key.md) |
| Stalled merges | A liar can hold up a merge that needs every member, with a dead write or a made-up ceiling, until it is declared. So can a horizon whose proof 0.4.0 has lost, and after a move a ceiling whose signer a hostile owner has voided | [ceiling-outlives-its-proof](bugs/ceiling-outlives-its-proof.md). [No rule can end a dispute](stalled-seeds.md#no-rule-can-end-a-dispute) |
| K36 | A rotation slows to a few hundred keys a second on overloaded servers. So the stages `storm` and `power-cuts` can outlast their 90 s on a busy machine | [rotation-outlasts-the-check](bugs/rotation-outlasts-the-check.md) |
| Slow shared connections | A connection fails some payments if each takes over half of the timeout. [Changes of the map](switching-under-load.md) no longer showed that, but still more than double the p99 | [crowds](crowds.md), [shared-connection-never-catches-up](bugs/shared-connection-never-catches-up.md) |
| A gateway's restart | A command that crosses its connection's close fails without having run, unless its library looks before it sends. Under asyncio or on a Unix socket, only redis-py from 8.2 looks in time, and on crowded cores even its call can cross. The old run also waits for a slow command, or for a writer that is slow to read, and accepts nobody meanwhile | [restarting-a-gateway](restarting-a-gateway.md#what-is-left) |
| Bulk writes through two gateways | With ordered pipelines, 8,192 callers, 200,000 keys and a round trip of 30 ms, on cores that other work shared. At f = 1, starts of 10 s failed in 2 of 6 with 0.5.0, and in 6 of 8 after the deadlock's fix. One late wave now also closes its connection, which fails all 4,096 `SET`s on it. The waves that were late have not been traced again | [large-attempts](large-attempts.md#what-still-fails), [transaction-waits-for-its-own-limits](bugs/transaction-waits-for-its-own-limits.md) |
| Busy backups | On 48 groups at 40,000 writes a second, `backup --follow` missed every hold. Its holds are now longer and its main thread works half as much, which has not been tried at that size. No hold helps a backup that reads no faster than others write. A member that lags for over 35 s beside f liars makes a first step copy its whole group | [speed of backups](speed-of-backups.md#steps-on-many-groups). [Holds and pace](holds-and-pace.md) |
| Crowds of pushers | Through eight gateways, 5,000 pushers of one list can get under 80% of the rate of 500, and a push can end as unknown | [crowds](crowds.md) |
| Newest commits | A disk counts as lost if its newest segment is damaged in several parts of one commit, as a bad sector does, or if an open top has more than one bad bit. On more than f members that needs `salvage` | [flipped-bits-in-newest-segments-stop-a-group](bugs/flipped-bits-in-newest-segments-stop-a-group.md) |
| Scripts that compute | One that fails on a key or a page which it has yet to be given [finds only one in each run](bugs/script-finds-one-key-in-each-run.md) | [A scout](scouting-scripts.md), which made other scripts fail |
| Workers | With 32 endless scripts on a gateway, other scripts that need over 10 ms wait and can time out | [slow-scripts-take-every-worker](bugs/slow-scripts-take-every-worker.md) |
| Heavy connections | Beside 5,100 connections that each moved a megabyte, on three cores, 16 of 1,005 small `SET`s failed | [searches-of-a-long-list-stall-a-gateway](bugs/searches-of-a-long-list-stall-a-gateway.md) |
| Slow revocation | After an upgrade, with one member down and another behind, `revoke` takes as long as a writer needs to repeat the missed keys | [revoke-gives-up-on-a-backlog](bugs/revoke-gives-up-on-a-backlog.md) |
| A thief in a full index | Its own client can send identity writes, or other keys to each member, past the room that repair has. A member that was down then stays behind, and `revoke` waits while another is down | [full-index-blocks-a-revocation](bugs/full-index-blocks-a-revocation.md) |
| Voided record | If one member alone has a record that a rotation before 0.4.0 voided, and another is out at the upgrade, the rebuild or replacement of that other stalls. Calls on the key and listings fail | Nothing: [voided-record-stalls-a-rebuild](bugs/voided-record-stalls-a-rebuild.md) |
| Copies of two ages | After a restore or a salvage, a writer must repeat each key on which the copies differ, at about 800 a second on three busy cores. After a restore, listings and readers wait for that, and past 500,000 keys writes are refused at first | Nothing: [restore-waits-for-a-slow-offer](bugs/restore-waits-for-a-slow-offer.md#copies-of-two-ages) |
| Large values | A `DEL` of over 128 MiB is refused. A stack of about 3 GiB can fill its head. The library's scans hold a list whole | Only designs: [del-of-large-values-is-refused](bugs/del-of-large-values-is-refused.md), [stack-fills-its-head](bugs/stack-fills-its-head.md), [long-list-fails-every-backup](bugs/long-list-fails-every-backup.md) |
| Void writes | On unmarked copies that pass for a power cut, an unfinished write can block its key once a namespace has had over 8,192 writers | [offered-charter-drops-needed-credentials](bugs/offered-charter-drops-needed-credentials.md) |
| Untraced seeds | Of 125,000 new seeds, 23 stalled, 17 of them in a merge. The rows on one stalled namespace, unreadable tops and lost votes have the traced causes | No fix: [stalled-seeds](stalled-seeds.md#the-sweeps-of-050) |
| Full table | A write that peers had no room for keeps a namespace's table of undecided writes full for 10 s | [stalled-seeds](stalled-seeds.md) |
| Lost vote | A saved write that a member missed waits for a writer if one of its voters loses its disk, or stays down, before f+1 others know of that vote. If servers are switched at that moment, a voter's pause or reboot can be enough. So can a voter's reboot, if the others then take further writes from a client that soon exits | [restart-forgets-what-is-final](bugs/restart-forgets-what-is-final.md), [switch-discards-votes](bugs/switch-discards-votes.md) |
| Turns | A put that meets another client's write of its key waits for its turn, where 0.3.0's did not. | [client-on-ballots](client-on-ballots.md) |
| Lost before a move | An update ends as unknown if it loses a race just before its key moves, to writes that the new owners never saw | [header-leaves-with-its-top](bugs/header-leaves-with-its-top.md) |
| Full queues | While f members are faulty, calls that fill different members' queues of prepares wait for each other. It was seen only with room for one or two | Nothing: [stalled-seeds](stalled-seeds.md#the-rest-of-that-sweep), which also lists the untraced seeds |
| Switches without room | A switch that was signed offline can't be abandoned, although its keys have stopped fitting. `--skip-copy` can switch before a member has met its limit, since no report gives the size of a set of slots | [switch-without-room](bugs/switch-without-room.md) |
| Drops beside a copy | A copy that waits for room holds back the drops of its group's own keys in that namespace | [dead-copies-keep-a-change-waiting](bugs/dead-copies-keep-a-change-waiting.md) |
| Wrong addresses | `status` and `audit` have no client thread, so they never replace a cached map | [wrong-addresses-strand-clients](bugs/wrong-addresses-strand-clients.md) |
| A slowed copy | Followers take turns by requests, one's unpaced pulls take the share of all, and a peer that gives one write at a time holds a merge's keys. The fix is a patch, which one test of the simulator keeps out | [a-followers-pulls-starve-a-copy](bugs/a-followers-pulls-starve-a-copy.md#the-second-try) |
| Liars' CPU | A peer's requests outside repair, those that are refused, and replies that nobody asked for are bounded only by their share of each turn. Refused requests took a fifth of a core of each member, once, on a test build. No call failed | [what-a-liar-can-cost](what-a-liar-can-cost.md) |
| Small servers | The limits on credentials, revocations, open writes and waiting prepares don't shrink with a server's memory, so namespaces that fill them can take a small one past `memory_bytes`. Its test only adds the limits up | [memory-bounds](memory-bounds.md) |
| Large writes on small servers | Batches that wait for room make the client refuse queued writes as too late | [small-servers-fail-large-writes](bugs/small-servers-fail-large-writes.md) |
| Full and behind | A server with a full disk that has missed more writes than its reserve holds needs more space to vote after a reboot | [spent-reserve-stalls-a-reboot](bugs/spent-reserve-stalls-a-reboot.md#what-is-left) |
| Full 0.1.0 disks | Disks that 0.1.0 filled to their last 2 MiB can refuse deletes until they are given space. | [full-disk-of-the-first-release](bugs/full-disk-of-the-first-release.md) |
| Restores in little room | The pages of a deleted list leave records for a grace, and the restored ones have other names | [overwriting-in-little-room](overwriting-in-little-room.md) |
| Large overwrites | By reading, an intent holds both values and is written on the overdraft, while a transaction's limit counts only growth. So in a full namespace about ten overwrites of 3 MB spend the overdraft, and 14 of 26 small `MSET`s were refused. 0.5.0 refused the large ones instead | Nothing. A full group could limit what a client's intents add |
| Wide pushes | A transaction has too few keys to spare for the pages of thousands of lists, so their heads grow past 32 MiB together | [lists-that-spill-together-pass-the-limit](bugs/lists-that-spill-together-pass-the-limit.md) |
| Dense deadlines | A transaction that writes values with different deadlines shares the lead of an overtaken one, and one with dozens of them is overtaken again and again on a busy machine. **They have no test** | [renewal-shares-a-lead](bugs/renewal-shares-a-lead.md) |
| Abort receipts | The receipts of aborted transactions count toward a quota for 30 days, and no delete frees them | [abort-receipts-fill-a-quota](bugs/abort-receipts-fill-a-quota.md) |
| Crowds on one key | With no fault, writes are refused if dozens of open callers pipeline `ERASE` or `SETTLE` with a transaction that can't carry it, such as one that is 16 keys behind it. | [given-up-writes](given-up-writes.md#carrying) |
| Half-closed callers | A half-closed caller's write is refused if it has waited a quarter of the timeout and another gateway has replaced its key. That hits about 3% of a crowd's `MSET`s. | [given-up-writes](given-up-writes.md#carrying) |
| D3 | Bad sectors need `salvage` if they hit the same key on more than f members, or lie beside f lost disks | [two-bad-sectors-stop-a-group](bugs/two-bad-sectors-stop-a-group.md) |
| K23 | A handshake flood from thousands of networks displaces new callers | [handshake-flood-displaces-callers](bugs/handshake-flood-displaces-callers.md) |
| K30 | A liar can force one more merge on a replica that has rebooted onto an old disk which it can't detect. A replica that must merge can't while f others are silent | [forced-merge-is-stonewalled](bugs/forced-merge-is-stonewalled.md) |
| K21 | An owner and a liar can fill the room that merges have for credentials. A merge may then wait until that namespace is rotated or evicted | [merge-takes-any-number-of-credentials](bugs/merge-takes-any-number-of-credentials.md) |
| E6 | Django's `set_many` and django-redis's `delete_pattern` are one `MULTI`, and so are refused past a transaction's limits | [set-many-passes-a-transactions-limits](bugs/set-many-passes-a-transactions-limits.md) |
|  | phpredis 5 waits for its read timeout after an `EXEC` that was not applied | [long-error-shifts-phpredis-replies](bugs/long-error-shifts-phpredis-replies.md) |
| D12, K25 | Writes that are under way when the servers slow down can end as unknown | [overload-leaves-small-writes-unknown](bugs/overload-leaves-small-writes-unknown.md) |
|  | `import` refuses 0.1.0's export of an empty namespace | [empty-export-of-the-first-release](bugs/empty-export-of-the-first-release.md) |
| B5 | A backup fails if writes outrun its reads. Its hold can make writes time out, and a stolen credential can ask for one. None of over five million records was run | [backup-holds-half-of-a-transaction](bugs/backup-holds-half-of-a-transaction.md) |
| K26 | A client whose rounds take over 3 s can be aborted on every try. | [transactions-time-out-together](bugs/transactions-time-out-together.md) |
|  | After a transaction has crashed, a reader's get of its keys waits for a writer, if a key that the transaction only read has changed or a value has expired. It also does for a wave of over 32 unlocked keys whose [summary](bugs/reader-waits-for-a-crashed-wave.md) its entry does not match | [reader-waits-for-a-half-locked-transaction](bugs/reader-waits-for-a-half-locked-transaction.md) |
| D8 | Writes that are under way when a namespace fills can take it past its quota, by as much as its overdraft | [full-namespace-cannot-finish-transactions](bugs/full-namespace-cannot-finish-transactions.md) |
| K34 | Hostile writers with no quota can fill the replicas that have room, if they have several namespaces or the only one, or the disks are unequal, and block the others' merges until it is evicted. A namespace past its overdraft can't read keys on which replicas disagree | [spent-overdraft-stops-reads-and-merges](bugs/spent-overdraft-stops-reads-and-merges.md) |

## Seen once or twice, with no script

- On busy cores, three of nine bursts of 5,000 puts of one key failed up to 1,921 of them, where 0.4.0 failed none. [A quiet machine](cost-of-0.4.1.md) saved all.
- On cores that lost half of their time, up to 72% of the `MGET`s of eight keys that 5,000 callers wrote [timed out at their home](where-calls-run.md#wide-reads).
- Crowds whose `ERASE` was carried still had 8 and 24 writes refused, which was not traced.
- One of 33 recorded loads had a cycle in its order. It is [probably fixed](bugs/merged-script-overtakes-its-pipeline.md).
- On busy cores, pipelined payments to one merchant failed in two of four runs with no fault, and in one of them some ended as unknown. After a salvage of disks of 0.1.0, gets failed for over a minute. [Testers' scripts](suites-after-the-fixes-of-0.4.1.md) showed both.

## Limits that stay

These break no promise. The manual states each, and the journal argues that no fix is possible, or that it lies outside the threat model.

| | Limit | The argument |
|---|---|---|
| K14 | Liars, lost disks and old disks that together pass 2f can lose writes. So can a wrong override, and a wrong `--assume-newest` forks the map | [false-override-loses-writes](bugs/false-override-loses-writes.md), [test](../crates/quorate/tests/commands/restored.rs "known_issue_vouching_for_old_disks_loses_a_write"), [test](../crates/quorate/tests/commands/reserved_drafts.rs "known_issue_two_directories_that_reach_no_server_both_assume_the_newest_map") |
|  | A salvage waits for the operator's verdict on a key that one member holds and another says it has dropped. A wrong verdict brings the key back or loses it | [doubted-keys](doubted-keys.md), and [its test](../crates/quorate-member/tests/hostile/drops.rs) |
|  | phpredis returns `false` for a failed `mget`. A failed `WATCH` aborts the next transaction of a pooled connection | [small-differences-from-redis](bugs/small-differences-from-redis.md) |
| K24 | Servers see a lasting id for each key, the credential, the kind of request, which write each one replaces, and roughly when a key is deleted or expires | [servers-see-more-than-sizes](bugs/servers-see-more-than-sizes.md) |

## Leads that nobody has tried

[Five others](suspects-of-0.5.0.md) have been tried, and showed no bug of Quorate's.

- The CPU that a liar's standings cost.
- [A gap](closing-a-namespace.md#what-is-left) in closing a namespace, from reading: hand-made charters.
- Snapshots beside full disks or power cuts.
- `quorate expire` may exit before its cleanup, so heavy use with no gateway may pile up status entries.
- One read-only `EXEC` took 3 s on a gateway whose clock was 1.5 s slow.
- A compare-and-swap of 250 KB on a link of 560 kbit/s with a deep queue ended as unknown after 130 s, with and without the fix of D5.
- Imports and backups that 0.2.0 began and this release resumes, on real processes.
- Around changes of the map under updates, one run had 592 unknown writes and another 837 that were not applied. Six later changes, under up to 73,000 operations a second, gave no error.
- The mutant `bitmap-covers-later-erasures` [escaped twice](whole-run-of-mutants.md) on a busy machine.
- Moved slots keep horizons of their own. Past 128 of those in a namespace, an undecided key may stall.
- One recorded run stalled for about 25 s beside a mixed liar.
- A stream with a slow clock may relay no ceiling. `changes` once exited with 3 when a group was stalled at its start.
- A bad summary beside damaged records that have been replaced may still cost the disk. After a rotation, `salvage` asked about deleted keys although none had been dropped.
- With `page_records = 16` beside a busy namespace, listings and backups ran for over 120 s. An import shortened a deadline past the year 500,000.
- The stage `quotas` once ended with an honest replica that did not vote. That [has not recurred](suites-after-the-fixes-of-0.4.1.md) in 96 runs.
- At 16 Mbit/s, an import of lists of 900 KB failed after one or two lists.
- `cluster restore` has no offline form.
- A new client's 600 reads of a list of 100 kB, at a round trip of 500 ms, took over 20 s.
