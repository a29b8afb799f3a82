# The list of bugs

This is the current list, for anyone who tests Quorate. Each bug has a file in [bugs](bugs). A letter and a number name a bug that independent testers, all models, found in 0.2.0. Where its
script still fails, or only a part of it is fixed, it is below. The scripts are [expected to fail](../tests/known-issues/README.md).

[Another entry](known-issues-of-0.5.0.md) sorts their tests by what a fix would take.

## Lost data, wrong answers and security

None is known.

## Stalls and limits that don't hold

| | Bug | Shown by | Tried so far |
|---|---|---|---|
| Dramatiq | Its stock script calls `KEYS` once in 1,000 calls after a process has stopped, and a script may not list keys | [test_known_issue_dramatiqs_stock_broker_fails_to_tidy_up](../tests/redis-clients/queues.py) | [The broker that avoids it](../docs/redis-clients.md#job-queues) |
| Ended thieves | A write that a thief gave to one member with no prepare blocks its key once the credential has ended, while another member is down. Listings, exports and backups then fail, until `revoke` | [known_issue_an_expired_thiefs_unprepared_write_blocks_its_key_while_a_member_is_down](../crates/quorate-client/tests/library/rotation.rs) | [expired-writers-write-blocks-its-key](bugs/expired-writers-write-blocks-its-key.md) |
| Old restores | After a restore by 0.4.1 or earlier, an erased charter that returns before `namespace reopen` can void unfinished writes. One blocks its key while a member is down, and those of two signers that the charter has forgotten block it with no fault | [known_issue_rival_writes_of_forgotten_signers_block_their_key_after_an_old_restore](../crates/quorate-member/tests/hostile/erased_charters.rs) | [old-restores-rival-writes-block-their-key](bugs/old-restores-rival-writes-block-their-key.md) |
| Stalled merges | A liar can hold up a merge that needs every member, with a dead write or a made-up ceiling, until it is declared. So can a horizon whose proof 0.4.0 has lost, and after a move a ceiling whose signer a hostile owner has voided | [known_issue_a_liar_beside_a_lost_disk_stalls_a_merge_with_a_dead_write](../crates/quorate-member/tests/register/passes/stalls.rs), [known_issue_a_liar_stalls_a_merge_from_everyone_with_a_made_up_ceiling](../crates/quorate-member/tests/register/passes/stalls.rs) | [ceiling-outlives-its-proof](bugs/ceiling-outlives-its-proof.md). [No rule can end a dispute](stalled-seeds.md#no-rule-can-end-a-dispute) |
| K36 | A rotation slows to a few hundred keys a second on overloaded servers. So the stages `storm` and `power-cuts` can outlast their 90 s on a busy machine | [known_issue_a_rotation_gets_ever_less_of_a_group_that_others_saturate](../crates/quorate-engine/src/composite/window.rs) | [rotation-outlasts-the-check](bugs/rotation-outlasts-the-check.md) |
| Slow shared connections | A connection fails some payments if each takes over half of the timeout. [Changes of the map](switching-under-load.md) no longer showed that, but still more than double the p99 | [known_issue_a_shared_connection_fails_payments_that_take_over_half_of_the_timeout](../crates/quorate-gateway/src/tests/crowds.rs) | [crowds](crowds.md), [shared-connection-never-catches-up](bugs/shared-connection-never-catches-up.md) |
| A gateway's restart | A command that crosses its connection's close fails without having run. Under redis-py that needs a Unix socket, or a caller that stalls for 100 ms | `test_a_restart_in_place_loses_and_doubles_no_call` lets ioredis send it again, and no test expects it | [restarting-a-gateway](restarting-a-gateway.md#the-last-reply-and-the-close-travel-together) |
| Bulk writes through two gateways | With ordered pipelines, 8,192 callers, a round trip of 30 ms and a busy machine, about one start in nine fails 1,000 to 2,000 `SET`s | `ORDERED=1 LOADS=set bench/main-job` with `--rtt 30` for its cluster, but no test | [large-attempts](large-attempts.md#what-still-fails) |
| Busy backups | On 48 groups at 40,000 writes a second, `backup --follow` missed every hold. Its main thread now works half as much, which has not been tried at that size. A member that lags for over 35 s beside f liars makes a first step copy its whole group | No test | [speed of backups](speed-of-backups.md#steps-on-many-groups) |
| Crowds of pushers | Through eight gateways, 5,000 pushers of one list can get under 80% of the rate of 500, and a push can end as unknown | `bench/crowds`, but no test | [crowds](crowds.md) |
| Newest commits | A disk counts as lost if its newest segment is damaged in a commit's notes, or in several records of one commit. On more than f members that needs `salvage` | [known_issue_a_flipped_bit_in_a_note_of_the_newest_segment_costs_the_disk](../crates/quorate-store/tests/conformance/damage.rs) | [flipped-bits-in-newest-segments-stop-a-group](bugs/flipped-bits-in-newest-segments-stop-a-group.md) |
| Workers | With 32 endless scripts on a gateway, other scripts that need over 10 ms wait and can time out | [known_issue_many_endless_scripts_keep_a_slow_one_waiting](../crates/quorate/tests/commands/gateway/fairness.rs) | [slow-scripts-take-every-worker](bugs/slow-scripts-take-every-worker.md) |
| Heavy connections | Beside 5,100 connections that each moved a megabyte, on three cores, 16 of 1,005 small `SET`s failed | [known_issue_a_crowd_of_large_gets_fails_a_small_put](../crates/quorate-member/tests/hostile/slow_clients.rs) | [searches-of-a-long-list-stall-a-gateway](bugs/searches-of-a-long-list-stall-a-gateway.md) |
| Slow revocation | After an upgrade, with one member down and another behind, `revoke` takes as long as a writer needs to repeat the missed keys | [known_issue_a_revocation_waits_until_a_writer_repeats_each_record_that_a_member_missed](../crates/quorate-member/tests/hostile/revocations.rs) | [revoke-gives-up-on-a-backlog](bugs/revoke-gives-up-on-a-backlog.md) |
| Voided record | If one member alone has a record that a rotation before 0.4.0 voided, and another is out at the upgrade, the rebuild or replacement of that other stalls. Calls on the key and listings fail | [known_issue_a_record_that_an_old_rotation_has_voided_stalls_a_rebuild](../crates/quorate-member/tests/hostile/erased_charters.rs) | Nothing: [voided-record-stalls-a-rebuild](bugs/voided-record-stalls-a-rebuild.md) |
| Copies of two ages | After a restore or a salvage, a writer must repeat each key on which the copies differ, at about 800 a second on three busy cores. After a restore, listings and readers wait for that, and past 500,000 keys writes are refused at first | [known_issue_a_restore_waits_until_a_writer_repeats_each_key_on_which_copies_differ](../crates/quorate-member/tests/hostile/restores.rs) | Nothing: [restore-waits-for-a-slow-offer](bugs/restore-waits-for-a-slow-offer.md#copies-of-two-ages) |
| Large values | A `DEL` of over 128 MiB is refused. A stack of about 3 GiB can fill its head. The library's scans hold a list whole | [known_issue_a_del_of_over_128_mib_is_refused](../crates/quorate/tests/commands/gateway/memory.rs), [known_issue_a_stack_of_long_runs_fills_its_head](../crates/quorate-commands/src/list/tests.rs), [known_issue_a_scan_holds_all_of_a_long_list](../crates/quorate-client/tests/library/long_lists.rs) | Only designs: [del-of-large-values-is-refused](bugs/del-of-large-values-is-refused.md), [stack-fills-its-head](bugs/stack-fills-its-head.md), [long-list-fails-every-backup](bugs/long-list-fails-every-backup.md) |
| Void writes | On unmarked copies that pass for a power cut, an unfinished write can block its key once a namespace has had over 8,192 writers | [known_issue_unmarked_copies_drop_the_credentials_that_their_unfinished_writes_need](../crates/quorate-member/tests/hostile/credentials/restored.rs) | [offered-charter-drops-needed-credentials](bugs/offered-charter-drops-needed-credentials.md) |
| Large busy keys | A transaction can starve if keys that hold over 16 MiB together all keep changing | [known_issue_puts_starve_a_transaction_whose_busy_keys_hold_over_16_mib](../crates/quorate-engine/tests/transactions/hot_reads.rs) | [plain-writes-starve-a-large-transaction](bugs/plain-writes-starve-a-large-transaction.md) |
| Untraced seeds | Of 125,000 new seeds, 23 stalled. In five a merge never copied one voter's write, probably a revoked writer's, and one of those had no liar | No test | No fix: [stalled-seeds](stalled-seeds.md#the-sweeps-of-050) |
| Full table | A write that peers had no room for keeps a namespace's table of undecided writes full for 10 s | [known_issue_a_write_that_peers_had_no_room_for_keeps_a_table_full](../crates/quorate-member/tests/register/passes/stalls.rs) | [stalled-seeds](stalled-seeds.md) |
| Lost vote | A saved write that a member missed waits for a writer if one of its voters loses its disk, or stays down, before f+1 others know of that vote. If servers are switched at that moment, a voter's pause or reboot can be enough. So can a voter's reboot, if the others then take further writes from a client that soon exits | [known_issue_a_saved_write_needs_a_writer_if_a_voter_is_lost_before_its_vote_is_known](../crates/quorate-member/tests/hostile/passes.rs), [known_issue_a_saved_write_needs_a_writer_if_its_voters_heir_loses_its_disk](../crates/quorate-lab/src/sim/directed/switches.rs) | [restart-forgets-what-is-final](bugs/restart-forgets-what-is-final.md), [switch-discards-votes](bugs/switch-discards-votes.md) |
| Turns | A put that meets another client's write of its key waits for its turn, where 0.3.0's did not. | [known_issue_a_put_that_meets_another_takes_more_than_two_round_trips](../crates/quorate-lab/src/sim/trial/tests.rs), [known_issue_an_operation_takes_more_requests_than_with_puts_that_take_no_turns](../crates/quorate-lab/src/sim/trial/tests.rs) | [client-on-ballots](client-on-ballots.md) |
| Lost before a move | An update ends as unknown if it loses a race just before its key moves, to writes that the new owners never saw | [known_issue_an_update_whose_rivals_the_new_owners_missed_does_not_learn_that_it_lost](../crates/quorate-lab/src/sim/directed.rs) | [header-leaves-with-its-top](bugs/header-leaves-with-its-top.md) |
| Full queues | While f members are faulty, calls that fill different members' queues of prepares wait for each other. It was seen only with room for one or two | [known_issue_calls_that_fill_different_members_queues_wait_for_each_other](../crates/quorate-lab/src/sim/directed/stalls.rs) | Nothing: [stalled-seeds](stalled-seeds.md#the-rest-of-that-sweep), which also lists the untraced seeds |
| Full and behind | A server with a full disk that has missed more writes than its reserve holds needs more space to vote after a reboot | [known_issue_a_full_member_that_lacks_more_than_its_reserve_holds_does_not_merge](../crates/quorate-member/tests/hostile/space/peers.rs) | [spent-reserve-stalls-a-reboot](bugs/spent-reserve-stalls-a-reboot.md#what-is-left) |
| Full 0.1.0 disks | Disks that 0.1.0 filled to their last 2 MiB can refuse deletes until they are given space. | [known_issue_a_released_store_that_filled_its_disk_has_no_room_for_deletes](../crates/quorate-store/tests/conformance/space/upgraded.rs), [full_disks_of_0_1_0_take_no_delete_after_the_upgrade](../tests/known-issues/by-hand/full_disks_of_0_1_0_take_no_delete_after_the_upgrade.py) | [full-disk-of-the-first-release](bugs/full-disk-of-the-first-release.md) |
| Abort receipts | The receipts of aborted transactions count toward a quota for 30 days, and no delete frees them | [known_issue_a_conflict_on_a_watched_key_leaves_a_record_that_no_delete_frees](../crates/quorate-engine/tests/transactions/merging.rs) | [abort-receipts-fill-a-quota](bugs/abort-receipts-fill-a-quota.md) |
| Crowds on one key | With no fault, writes are refused if dozens of open callers pipeline `ERASE` or `SETTLE` with a transaction that can't carry it, such as one that is 16 keys behind it. | [known_issue_an_open_crowd_whose_erases_are_not_carried_takes_turns](../crates/quorate-gateway/src/tests/crowds.rs) | [given-up-writes](given-up-writes.md#carrying) |
| Half-closed callers | A half-closed caller's write is refused if it has waited a quarter of the timeout and another gateway has replaced its key. That hits about 3% of a crowd's `MSET`s. | [known_issue_another_gateway_ends_a_slow_write_of_a_caller_that_half_closed](../crates/quorate-gateway/src/tests/crowds.rs) | [given-up-writes](given-up-writes.md#carrying) |

## Seen once or twice, with no script

- On busy cores, three of nine bursts of 5,000 puts of one key failed up to 1,921 of them, where 0.4.0 failed none. [A quiet machine](cost-of-0.4.1.md) saved all.
- Some commands took 2.8 to 3.4 s. [Documented waits](crowds.md#commands-that-outlast-their-timeout) probably explain it.
- Crowds whose `ERASE` was carried still had 8 and 24 writes refused, which was not traced.
- One of 33 recorded loads had a cycle in its order. It is [probably fixed](bugs/merged-script-overtakes-its-pipeline.md).
- On busy cores, pipelined payments to one merchant failed in two of four runs with no fault, and in one of them some ended as unknown. After a salvage of disks of 0.1.0, gets failed for over a minute. [Testers' scripts](suites-after-the-fixes-of-0.4.1.md) showed both.

## Limits that stay

The manual states each of these. For most, the journal argues that no fix is possible, or that it lies outside the threat model. For the others, such as K26 and K27, a fix would be a new
mechanism or a feature, and none was built. They are open bugs all the same where they break a promise, and [the known issues](../docs/known-issues.md) list those.

| | Limit | The argument |
|---|---|---|
| A6 | Read errors on the same pages for 10 s at a start pass for bad sectors. On more than f members, that needs `salvage` | [read-errors-destroy-intact-data](bugs/read-errors-destroy-intact-data.md), and [its test](../crates/quorate-store/tests/conformance/faults/read_errors.rs), [known_issue_records_do_not_return_when_errors_pass_after_a_rescue](../crates/quorate-store/tests/conformance/faults/read_errors.rs) |
| D3 | Bad sectors need `salvage` if they hit the same key on more than f members, or lie beside f lost disks | [two-bad-sectors-stop-a-group](bugs/two-bad-sectors-stop-a-group.md), and [its test](../crates/quorate-member/tests/hostile/mutual_merges.rs) |
| K14 | Liars, lost disks and old disks that together pass 2f can lose writes. So can a wrong override, and a wrong `--assume-newest` forks the map | [false-override-loses-writes](bugs/false-override-loses-writes.md), [known_issue_vouching_for_old_disks_loses_a_write](../crates/quorate/tests/commands/restored.rs), [known_issue_two_directories_that_reach_no_server_both_assume_the_newest_map](../crates/quorate/tests/commands/reserved_drafts.rs) |
| | A salvage waits for the operator's verdict on a key that one member holds and another says it has dropped. A wrong verdict brings the key back or loses it | [doubted-keys](doubted-keys.md), and [its test](../crates/quorate-member/tests/hostile/drops.rs) |
| K23 | A handshake flood from thousands of networks displaces new callers | [handshake-flood-displaces-callers](bugs/handshake-flood-displaces-callers.md). The test is [known_issue_a_flood_from_thousands_of_networks_displaces_an_honest_handshake](../crates/quorate-net/src/endpoint/shares.rs) |
| K30 | A liar can force one more merge on a replica that has rebooted onto an old disk which it can't detect. A replica that must merge can't while f others are silent | [forced-merge-is-stonewalled](bugs/forced-merge-is-stonewalled.md), and [its test](../crates/quorate-member/tests/hostile/mutual_merges.rs), [known_issue_a_liar_forces_a_merge_and_then_ignores_it](../crates/quorate-member/tests/hostile/mutual_merges.rs) |
| K21 | An owner and a liar can fill the room that merges have for credentials. A merge may then wait until that namespace is rotated or evicted | [merge-takes-any-number-of-credentials](bugs/merge-takes-any-number-of-credentials.md). [a_merge_does_not_end_without_a_credential_that_it_had_no_room_for](../crates/quorate-member/tests/hostile/credentials/merges.rs) shows it |
| E6 | Django's `set_many` is refused past a transaction's limits | [set-many-passes-a-transactions-limits](bugs/set-many-passes-a-transactions-limits.md), [test_set_many_past_a_transactions_limits_raises_and_stores_nothing](../tests/redis-clients/frameworks.py) |
|  | phpredis 5 waits for its read timeout after an `EXEC` that was not applied | [long-error-shifts-phpredis-replies](bugs/long-error-shifts-phpredis-replies.md). The test is [phpredis_waits_after_an_exec_that_was_not_applied](../tests/known-issues/phpredis_waits_after_an_exec_that_was_not_applied.py) |
|  | phpredis returns `false` for a failed `mget`. A failed `WATCH` aborts the next transaction of a pooled connection | [small-differences-from-redis](bugs/small-differences-from-redis.md) |
| D12, K25 | Writes that are under way when the servers slow down can end as unknown | [overload-leaves-small-writes-unknown](bugs/overload-leaves-small-writes-unknown.md), and its [test](../crates/quorate-member/tests/hostile/slow_clients.rs), [known_issue_a_write_that_is_under_way_when_its_link_slows_down_ends_as_unknown](../crates/quorate-member/tests/hostile/slow_clients.rs) |
|  | A Redis that is at its `maxmemory`, and has an eviction policy, evicts a few keys for the connection of `import --from` before that refuses it | Any connection does that |
|  | `import` refuses 0.1.0's export of an empty namespace | [empty-export-of-the-first-release](bugs/empty-export-of-the-first-release.md). The test is [known_issue_the_first_releases_export_of_an_empty_namespace_is_refused](../crates/quorate/tests/commands/data.rs) |
| K24 | Servers see a lasting id for each key, the credential, the kind of request, which write each one replaces, and roughly when a key is deleted or expires | [servers-see-more-than-sizes](bugs/servers-see-more-than-sizes.md) |
| A3 | A lifetime counts from a moment between its call's beginning and its write, so a slow write shortens it | [lifetime-counts-from-an-old-reading](bugs/lifetime-counts-from-an-old-reading.md), [test](../crates/quorate-protocol/src/rules/clock.rs), [known_issue_a_slow_clock_and_a_slow_answer_shorten_a_lifetime](../crates/quorate-protocol/src/rules/clock.rs) |
| B5 | A backup fails if writes outrun its reads. Its hold can make writes time out, and a stolen credential can ask for one. None of over five million records was run | [backup-holds-half-of-a-transaction](bugs/backup-holds-half-of-a-transaction.md), [test](../crates/quorate-client/tests/library/snapshots.rs), [known_issue_a_namespace_that_changes_in_every_round_gets_no_copy](../crates/quorate-client/tests/library/snapshots.rs), [known_issue_a_reader_holds_up_the_writes_of_its_own_namespace](../crates/quorate-member/tests/hostile/holds.rs) |
| K26 | A client whose rounds take over 3 s can be aborted on every try. | [transactions-time-out-together](bugs/transactions-time-out-together.md), [known_issue_a_client_that_needs_over_ten_seconds_to_commit_is_aborted_on_every_try](../crates/quorate-engine/tests/transactions/limits.rs) |
|  | After a transaction has crashed, a reader's get of its keys waits for a writer, if a key that the transaction only read has changed or a value has expired | [reader-waits-for-a-half-locked-transaction](bugs/reader-waits-for-a-half-locked-transaction.md), [known_issue_a_reader_waits_for_a_crashed_transaction_whose_unlocked_key_has_changed](../crates/quorate-engine/tests/transactions/limits.rs) |
| D8 | Writes that are under way when a namespace fills can take it past its quota, by as much as its overdraft | [full-namespace-cannot-finish-transactions](bugs/full-namespace-cannot-finish-transactions.md). [a_quota_takes_the_identity_writes_of_those_that_were_accepted_before_it](../crates/quorate-member/tests/hostile/space.rs) shows it |
| K34 | Hostile writers with no quota can fill the replicas that have room, if they have several namespaces or the only one, or the disks are unequal, and block the others' merges until it is evicted. A namespace past its overdraft can't read keys on which replicas disagree | [spent-overdraft-stops-reads-and-merges](bugs/spent-overdraft-stops-reads-and-merges.md). The test is [known_issue_a_spent_overdraft_refuses_the_identity_write_of_a_read](../crates/quorate-member/tests/hostile/space.rs) |

## Leads that nobody has tried

- The CPU that a liar's standings cost.
- [Three gaps](closing-a-namespace.md#what-is-left) in closing a namespace, all from reading: an offline salvage, a repeated data key, and hand-made charters.
- A liar that votes but refuses facts to its peers, and so keeps restarted replicas from taking writes. One that trickles bytes, and so slows every large read.
- Snapshots beside full disks or power cuts. Past 112,500 keys, a half-locked `MSET` may look overtaken.
- `quorate expire` may exit before its cleanup, so heavy use with no gateway may pile up status entries.
- One read-only `EXEC` took 3 s on a gateway whose clock was 1.5 s slow.
- A compare-and-swap of 250 KB on a link of 560 kbit/s with a deep queue ended as unknown after 130 s, with and without the fix of D5.
- Imports and backups that 0.2.0 began and this release resumes, on real processes.
- One write that was saved under `WATCH` was once lost beside redis.asyncio and redis-rs. A silent reconnection may explain it. [A later try](testing-the-fixes-of-0.4.1.md#suspects) did not reproduce it.
- Around changes of the map under updates, one run had 592 unknown writes and another 837 that were not applied. Six later changes, under up to 73,000 operations a second, gave no error.
- The mutant `bitmap-covers-later-erasures` [escaped twice](whole-run-of-mutants.md) on a busy machine.
- Moved slots keep horizons of their own. Past 128 of those in a namespace, an undecided key may stall.
- One recorded run stalled for about 25 s beside a mixed liar.
- One recorded load flagged a lost key at a `RENAME`. Its checker probably misjudged a copy that expired, but the record was not kept, and a rerun was clean.
- A stream with a slow clock may relay no ceiling. `changes` once exited with 3 when a group was stalled at its start.
- A bad summary beside damaged records that have been replaced may still cost the disk. After a rotation, `salvage` asked about deleted keys although none had been dropped.
- In a full namespace, 3 of 500 pipelines had a pop refused that succeeds alone.
- With `page_records = 16` beside a busy namespace, listings and backups ran for over 120 s. An import shortened a deadline past the year 500,000.
- The stage `quotas` once ended with an honest replica that did not vote. That [has not recurred](suites-after-the-fixes-of-0.4.1.md) in 96 runs.
- At 16 Mbit/s, an import of lists of 900 KB failed after one or two lists.
- `cluster restore` has no offline form.
- A new client's 600 reads of a list of 100 kB, at a round trip of 500 ms, took over 20 s.
