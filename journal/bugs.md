# The list of bugs

This is the current list, for anyone who tests Quorate. Each bug has a file in [bugs](bugs). A letter and a number name a bug that independent testers, all models, found in 0.2.0. Where its
script still fails, or only a part of it is fixed, it is below. The scripts are [expected to fail](../tests/known-issues/README.md).

## Lost data, wrong answers and security

| | Bug | Shown by | Tried so far |
|---|---|---|---|
| K11 | After a restore, a liar can bring back an erased write of a key that nobody has read or written since. On unmarked snapshots that write can also replace a later one, and a change stream can miss writes | [The tests of restores](../crates/quorate-protocol/tests/hostile/restores.rs) | [erased-era-outranks-later-writes](bugs/erased-era-outranks-later-writes.md), [cursor-outlasts-its-history](bugs/cursor-outlasts-its-history.md) |
| Salvage | A salvage can bring back a dropped key, if at most f honest members have a disk from after its delete. The command asks first if it can tell | [known_issue_a_salvage_brings_back_a_key_that_only_one_member_has_dropped](../crates/quorate-protocol/tests/register/passes/merges.rs) | [salvage-erases-the-last-copy](bugs/salvage-erases-the-last-copy.md), [salvage-revives-keys-unasked](bugs/salvage-revives-keys-unasked.md) |
| Kept value | After servers have restarted, a put of unknown outcome can appear although its own process has since made an update that wrote nothing | [an_update_that_keeps_the_value_ends_an_unknown_put_of_its_process](../crates/quorate-client/tests/library/unknown.rs), in one of about 20 runs on a very busy machine | [kept-value-leaves-an-unknown-put](bugs/kept-value-leaves-an-unknown-put.md). A doubt ends with the watermark, which may be too soon |
| Restarted copy | An unmarked copy that restarts forgets which peers were lost, so a rebuilt peer and a liar can release it | No test. A second reader found it | [two-old-disks-wait-for-an-operator](bugs/two-old-disks-wait-for-an-operator.md) |
| Undecided copy | With no writer connected, a reader's backup or export can keep an unfinished write that is later refused, or a transaction that later aborts | [known_issue_a_readers_copy_keeps_an_undecided_write_that_loses_afterwards](../crates/quorate-client/tests/library/unknown.rs) | [copy-holds-a-refused-write](bugs/copy-holds-a-refused-write.md). Failing such a copy has not been tried |
| Clocks twice ahead | Once the clocks of a writer and 2f+1 servers have been ahead together, a writer and f+1 servers that are ahead again, or lie, can drop keys that expire before that time | No test | [clock-that-was-ahead-drops-live-keys](bugs/clock-that-was-ahead-drops-live-keys.md) |
| Late write | While a watermark is stuck, `restore --overwrite` goes on after 30 s, and a dead client's unfinished write can appear afterwards | [known_issue_an_unfinished_write_outlives_a_restore_while_the_watermark_is_stuck](../crates/quorate/tests/bulk/unfinished.rs) | [unfinished-write-outlives-a-restore](bugs/unfinished-write-outlives-a-restore.md) |
| Undeclared keys | After `UNKNOWN`, a script does not settle the keys that it has not declared | No test | [reading-script-fails-every-watch](bugs/reading-script-fails-every-watch.md) |
| K19 | A liar can plant the writes of a credential that has expired, or whose sessions alone were ended, until `revoke` or `rotate` voids it | [known_issue_an_expired_writer_plants_a_write_through_a_liar](../crates/quorate-client/tests/library/rotation.rs) | [expired-writer-plants-through-a-liar](bugs/expired-writer-plants-through-a-liar.md) |

## Stalls and limits that don't hold

| | Bug | Shown by | Tried so far |
|---|---|---|---|
| Stalled merges | After several faults around a change of the map, a merge can stall for good, as when at most f members have a horizon whose signers nobody else knows. About one simulated seed in 1,000 stalls, from this or from causes that nobody has traced | No test | [horizon-outlives-its-proof](bugs/horizon-outlives-its-proof.md), [merges-stall-around-a-move](bugs/merges-stall-around-a-move.md) |
| Restore beside a declared server | Read-only clients, listings and backups wait until that server is replaced. 0.4.0 served them | [known_issue_a_restore_beside_a_declared_member_lists_nothing](../crates/quorate/tests/commands/restored.rs) | [restore-beside-a-declared-member](bugs/restore-beside-a-declared-member.md) |
| Searches of lists | Thousands of `LPOS`es or `LREM`s of a long list stall a gateway for seconds | No test | [searches-of-a-long-list-stall-a-gateway](bugs/searches-of-a-long-list-stall-a-gateway.md) |
| Many unknown keys | Once a connection has 4,096 keys with an unknown outcome, its large transactions can time out until it reconnects | No test | [large-mset-can-never-be-repeated](bugs/large-mset-can-never-be-repeated.md) |
| Refused restore | A liar that claims a horizon makes `cluster restore` name it and refuse | No test of the refusal as a bug | [restore-blames-honest-copies](bugs/restore-blames-honest-copies.md) |
| Newest commits | A disk counts as lost if its newest segment is damaged in a commit's header or notes, or in several records of one commit. On more than f members that needs `salvage` | No test | [flipped-bits-in-newest-segments-stop-a-group](bugs/flipped-bits-in-newest-segments-stop-a-group.md) |
| Gateway's memory | It has several bounds, whose sum is over 4 GiB | No test | [requests-within-limits-kill-a-gateway](bugs/requests-within-limits-kill-a-gateway.md) |
| Workers | One connection can take all of a gateway's workers, and many slow connections add up on the client's thread | No test | [one-connection-stalls-the-others](bugs/one-connection-stalls-the-others.md) |
| Pipelined payments | On scarce CPU, 4 to 12% of pipelined payments to separate merchants get `NOTAPPLIED` | No test | [crowd-stops-a-list](bugs/crowd-stops-a-list.md) |
| Slow revocation | After an upgrade, with one member down and another behind, `revoke` takes as long as a writer needs to repeat the missed keys | No test | [revoke-gives-up-on-a-backlog](bugs/revoke-gives-up-on-a-backlog.md) |
| Large values | A `DEL` of over 128 MiB is refused. A stack of about 3 GiB can fill its head. `import --from`, `get --json` and the library's scans hold a list whole, and the first can't read a Redis at its `maxmemory` | No test | [del-of-large-values-is-refused](bugs/del-of-large-values-is-refused.md), [stack-fills-its-head](bugs/stack-fills-its-head.md), [long-list-fails-every-backup](bugs/long-list-fails-every-backup.md) |
| Idle cursor | A change stream can be refused as too old when keys move from a group that has had no writer for a grace. | [known_issue_a_fresh_cursor_is_refused_once_an_idle_groups_slots_join_a_busy_ones](../crates/quorate-lab/tests/cluster/changes.rs) | [live-stream-is-refused-at-a-move](bugs/live-stream-is-refused-at-a-move.md) |
| Lost vote | A saved write that a member missed waits for a writer if one of its voters loses its disk, or stays down, before f+1 others know of that vote. | [known_issue_a_saved_write_needs_a_writer_if_a_voter_is_lost_before_its_vote_is_known](../crates/quorate-protocol/tests/hostile/passes.rs) | [restart-forgets-what-is-final](bugs/restart-forgets-what-is-final.md) |
| Turns | A put that meets another client's write of its key waits for its turn, where 0.3.0's did not. | [known_issue_a_put_that_meets_another_takes_more_than_two_round_trips](../crates/quorate-lab/src/sim/trial/tests.rs), [known_issue_an_operation_takes_more_requests_than_with_puts_that_take_no_turns](../crates/quorate-lab/src/sim/trial/tests.rs) | [client-on-ballots](client-on-ballots.md) |
| Lost before a move | An update that loses a race just before its key moves to another group ends as unknown. | [known_issue_an_update_that_lost_before_a_move_does_not_learn_so](../crates/quorate-lab/src/sim/directed.rs) | Nothing. New owners do not take over the kept headers that a trail needs |
| Fast clock | While f members are silent, a writer whose clock is ahead can make others' puts wait for two seconds. | [known_issue_a_put_waits_for_the_ballot_of_a_faster_clock](../crates/quorate-lab/src/sim/directed.rs) | [no-blind-puts](no-blind-puts.md#what-else-got-worse) |
| Full 0.1.0 disks | Disks that 0.1.0 filled to their last few megabytes can refuse deletes, at once or after some thousands, until they are given space. | [known_issue_a_released_store_that_filled_its_disk_has_no_room_for_deletes](../crates/quorate-store/tests/conformance/space/upgraded.rs), [full_disks_of_0_1_0_take_no_delete_after_the_upgrade](../tests/known-issues/by-hand/full_disks_of_0_1_0_take_no_delete_after_the_upgrade.py), [scattered_deletes_stop_on_nearly_full_disks_of_0_1_0](../tests/known-issues/by-hand/scattered_deletes_stop_on_nearly_full_disks_of_0_1_0.py) | [full-disk-of-the-first-release](bugs/full-disk-of-the-first-release.md) |
| Repeated tells | A lying server can make a client go over a round up to four times for nothing | [known_issue_repeated_tells_make_a_client_go_over_a_prepare_again](../crates/quorate-protocol/tests/hostile/chatter.rs) | [repeated-tells-cost-reviews](bugs/repeated-tells-cost-reviews.md) |
| Full 0.2.0 disks | A rotation on disks that 0.2.0 filled can stop gets and deletes until they are given space. | [rotation_and_kills_jam_upgraded_full_disks](../tests/known-issues/by-hand/rotation_and_kills_jam_upgraded_full_disks.py) | [rotation-jams-upgraded-full-disks](bugs/rotation-jams-upgraded-full-disks.md) |
| Abort receipts | The receipts of aborted transactions count toward a quota for 30 days, and no delete frees them | [known_issue_a_conflict_on_a_watched_key_leaves_a_record_that_no_delete_frees](../crates/quorate-protocol/tests/transactions/merging.rs) | [abort-receipts-fill-a-quota](bugs/abort-receipts-fill-a-quota.md) |
| Crowds on one key | With no fault, writes are refused if dozens of open callers pipeline `ERASE` or `SETTLE` with a transaction that can't carry it, such as a script or the `EXEC` of a caller that is not named. | [known_issue_an_open_crowd_whose_erases_are_not_carried_takes_turns](../crates/quorate-gateway/src/tests/crowds.rs) | [given-up-writes](given-up-writes.md#carrying) |
| Half-closed callers | A half-closed caller's write is refused if it has waited a quarter of the timeout and another gateway has replaced its key. That hits about 3% of a crowd's `MSET`s. | [known_issue_another_gateway_ends_a_slow_write_of_a_caller_that_half_closed](../crates/quorate-gateway/src/tests/crowds.rs) | [given-up-writes](given-up-writes.md#carrying) |

## Seen once or twice, with no script

- On busy cores, three of nine bursts of 5,000 puts of one key failed up to 1,921 of them, where 0.4.0 failed none. [A quiet machine](cost-of-0.4.1.md) saved all.
- Pipelined `ZINCRBY`s of a large sorted set were 2 to 10 times slower than in 0.4.0.
- `cjson.decode('1.')` and a `gsub` whose replacement ends in `%` fail as the script's own error, so its earlier writes stay. Valkey runs both.
- On a very busy machine, `a_transaction_that_deletes_large_values_keeps_to_its_connections_memory` measured 82, 92 and 97 MiB, against its limit of 80. That is about one run in ten.
- There, too, the tests' `Dev::stop` twice found a server's process id still in use. `quorate dev` waits for each child, so the id was probably reused.
- In four of seven recorded loads on a busy machine, a gateway's command took 2.8 to 3.4 s, past its timeout. That may be the documented wait for the `EXEC` of a caller with no name, but nobody checked.
- One of 33 recorded loads had a cycle in its order. It is [probably fixed](bugs/merged-script-overtakes-its-pipeline.md).
- K36: A rotation on an overloaded machine twice outlasted the check's 90 s. It was [slow, and probably not stuck](bugs/rotation-outlasts-the-check.md).

## Limits that stay

The manual states each of these. For most, the journal argues that no fix is possible, or that it lies outside the threat model. For the others, such as K26 and K27, a fix would be a new
mechanism or a feature, and none was built. They are open bugs all the same where they break a promise, and the README lists those.

| | Limit | The argument |
|---|---|---|
| A6 | Read errors on the same pages for 10 s at a start pass for bad sectors. On more than f members, that needs `salvage` | [read-errors-destroy-intact-data](bugs/read-errors-destroy-intact-data.md), and [its test](../crates/quorate-store/tests/conformance/faults/read_errors.rs) |
| D3 | Bad sectors need `salvage` if they hit the same key on more than f members, or lie beside f lost disks | [two-bad-sectors-stop-a-group](bugs/two-bad-sectors-stop-a-group.md), and [its test](../crates/quorate-protocol/tests/hostile/mutual_merges.rs) |
| K14 | Liars, lost disks and old disks that together pass 2f can lose writes | [false-override-loses-writes](bugs/false-override-loses-writes.md) |
| K23 | A handshake flood from thousands of networks displaces new callers | [handshake-flood-displaces-callers](bugs/handshake-flood-displaces-callers.md). The test is [known_issue_a_flood_from_thousands_of_networks_displaces_an_honest_handshake](../crates/quorate-net/src/endpoint/shares.rs) |
| K30 | A liar can force one more merge on a replica that lost its disk during a merge. A replica that must merge can't while f others are silent | [forced-merge-is-stonewalled](bugs/forced-merge-is-stonewalled.md), and [its test](../crates/quorate-protocol/tests/hostile/mutual_merges.rs) |
| K21 | An owner and a liar can fill the room that merges have for credentials. A merge may then wait until that namespace is rotated or evicted | [merge-takes-any-number-of-credentials](bugs/merge-takes-any-number-of-credentials.md). [a_merge_does_not_end_without_a_credential_that_it_had_no_room_for](../crates/quorate-protocol/tests/hostile/credentials/merges.rs) shows it |
| E6 | Django's `set_many` is refused past a transaction's limits | [set-many-passes-a-transactions-limits](bugs/set-many-passes-a-transactions-limits.md), [test_set_many_past_a_transactions_limits_raises_and_stores_nothing](../tests/redis-clients/frameworks.py) |
|  | phpredis 5 waits for its read timeout after an `EXEC` that was not applied | [long-error-shifts-phpredis-replies](bugs/long-error-shifts-phpredis-replies.md). The test is [phpredis_waits_after_an_exec_that_was_not_applied](../tests/known-issues/phpredis_waits_after_an_exec_that_was_not_applied.py) |
|  | phpredis returns `false` for a failed `mget`. A failed `WATCH` aborts the next transaction of a pooled connection | [small-differences-from-redis](bugs/small-differences-from-redis.md) |
| D12, K25 | Writes that are under way when the servers slow down can end as unknown | [overload-leaves-small-writes-unknown](bugs/overload-leaves-small-writes-unknown.md), and its [test](../crates/quorate-protocol/tests/hostile/slow_clients.rs) |
|  | `import` refuses 0.1.0's export of an empty namespace | [empty-export-of-the-first-release](bugs/empty-export-of-the-first-release.md). The test is [known_issue_the_first_releases_export_of_an_empty_namespace_is_refused](../crates/quorate/tests/commands/data.rs) |
| K24 | Servers see a lasting id for each key, the credential, the kind of request, which write each one replaces, and roughly when a key is deleted or expires | [servers-see-more-than-sizes](bugs/servers-see-more-than-sizes.md) |
| A3 | A lifetime counts from a moment between its call's beginning and its write, so a slow write shortens it | [lifetime-counts-from-an-old-reading](bugs/lifetime-counts-from-an-old-reading.md), [test](../crates/quorate-protocol/src/rules/clock.rs) |
| B5 | A backup fails if writes outrun its reads. Its hold can make writes time out, and a stolen credential can ask for one. None of over five million records was run | [backup-holds-half-of-a-transaction](bugs/backup-holds-half-of-a-transaction.md), [test](../crates/quorate-client/tests/library/snapshots.rs) |
| K26 | A client whose rounds take over 3 s can be aborted on every try. | [transactions-time-out-together](bugs/transactions-time-out-together.md) |
|  | After a transaction has crashed, a reader's get of its keys waits for a writer, if a key that the transaction only read has changed or a value has expired | [reader-waits-for-a-half-locked-transaction](bugs/reader-waits-for-a-half-locked-transaction.md) |
| D8 | Writes that are under way when a namespace fills can take it past its quota, by as much as its overdraft | [full-namespace-cannot-finish-transactions](bugs/full-namespace-cannot-finish-transactions.md). [a_quota_takes_the_identity_writes_of_those_that_were_accepted_before_it](../crates/quorate-protocol/tests/hostile/space.rs) shows it |
| K34 | A hostile writer with no quota can fill the replicas that have room, and block the others' merges until it is evicted. A namespace past its overdraft can't read keys on which replicas disagree | [spent-overdraft-stops-reads-and-merges](bugs/spent-overdraft-stops-reads-and-merges.md). The test is [known_issue_a_spent_overdraft_refuses_the_identity_write_of_a_read](../crates/quorate-protocol/tests/hostile/space.rs) |

## Leads that nobody has tried

- The CPU that a liar's standings cost.
- A liar that votes but refuses facts to its peers, and so keeps restarted replicas from taking writes. One that trickles bytes, and so slows every large read.
- Clocks near the year 2106 could use up the eras.
- Snapshots beside full disks or power cuts. Past 112,500 keys, a half-locked `MSET` may look overtaken.
- Wholly full disks once ignored a peer's copy of a revocation for 33 s.
- `quorate expire` may exit before its cleanup, so heavy use with no gateway may pile up status entries.
- One read-only `EXEC` took 3 s on a gateway whose clock was 1.5 s slow.
- When the delay to the servers jumps from 0 to 70 ms, a running gateway fails most pipelines of `MGET`s with over 2,000 keys for tens of seconds.
- A compare-and-swap of 250 KB on a link of 560 kbit/s with a deep queue ended as unknown after 130 s, with and without the fix of D5.
- Imports and backups that 0.2.0 began and this release resumes, on real processes.
- One write that was saved under `WATCH` was once lost beside redis.asyncio and redis-rs. A silent reconnection may explain it. [A later try](testing-the-fixes-of-0.4.1.md#suspects) did not reproduce it.
- Around changes of the map under updates, one run had 592 unknown writes and another 837 that were not applied. Six later changes, under up to 73,000 operations a second, gave no error.
- [Some mutants](mutants-on-ballots.md#still-not-caught) are caught by nothing.
- A restore forgets the horizons that moved slots had of their own, so its request for consent may miss dropped keys. Past 128 such horizons in a namespace, an undecided key may stall.
- One recorded run stalled for about 25 s beside a mixed liar.
- The simulator's crowds of puts failed the check of draining under slower commits, which that plan then lost. A liar's new incarnations may explain it.
- The stage `quotas` once ended with an honest replica that did not vote. The stage `storm` has not run since [its fix](bugs/lost-disks-wait-beside-merging-liars.md).
- The manual's salvage has no step that repeats lost revocations. At 16 Mbit/s, an import of lists of 900 KB failed after one or two lists.
