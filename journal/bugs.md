# The list of bugs

This is the current list, for anyone who tests Quorate. Each fixed bug has a file here named `bug-*.md`. A letter and a number name a bug that independent testers, all models, found in 0.2.0. Where its
script still fails, or only a part of it is fixed, it is below. The scripts are [expected to fail](../tests/known-issues/README.md).

## Writes that can be lost

| | Bug | Shown by | Tried so far |
|---|---|---|---|
| Mixed puts | A put or delete of unknown outcome from the library, the command line or a 0.2.0 gateway can replace later updates by other processes, which now include a gateway's `SET` and `ERASE`. | [cut_off_library_client_wipes_out_confirmed_updates](../tests/known-issues/gaps/cut_off_library_client_wipes_out_confirmed_updates.py), [library_put_replaces_a_later_set](../tests/known-issues/known/library_put_replaces_a_later_set.py) | [unknown-put-known-to-one-client](bug-unknown-put-known-to-one-client.md), [unknown-set-outlives-settle](bug-unknown-set-outlives-settle.md) |
| B10 | Such a put can also undo a later delete, if a clock that was ahead once wrote the key. | [unknown_put_outranks_a_later_delete_with_right_clocks](../tests/known-issues/library/unknown_put_outranks_a_later_delete_with_right_clocks.py) | Nothing |
| A15 | A `SET` on a shared connection that is over 4,096 keys behind can be applied late, over a newer write. | [set_far_behind_on_a_shared_connection_replaces_a_newer_write](../tests/known-issues/gaps/set_far_behind_on_a_shared_connection_replaces_a_newer_write.py) | [held-back-write-replaces-a-newer-one](bug-held-back-write-replaces-a-newer-one.md) |
| B7 | A `SET` whose connection's end has not yet reached the gateway can land after `SETTLE` or `ERASE`. | [set_behind_a_delayed_close_lands_after_erase](../tests/known-issues/gaps/set_behind_a_delayed_close_lands_after_erase.py) | [write-of-a-closed-connection-lands-late](bug-write-of-a-closed-connection-lands-late.md) |
| A17 | A whole group that is restored from before a change of groups drops the keys that moved, and with an old map it serves keys that it gave away. | [restored_group_that_hears_no_map_serves_keys_it_gave_away](../tests/known-issues/gaps/restored_group_that_hears_no_map_serves_keys_it_gave_away.py) | [restored-group-drops-moved-keys](bug-restored-group-drops-moved-keys.md) |
| A12 | After a restore that also lost the rotation record, the forgotten rotation can undo the next one, and its data key is used again unless you pass `--disks-restored`. | [rotation_after_a_restore_reuses_the_data_key](../tests/known-issues/leads/rotation_after_a_restore_reuses_the_data_key.py), [fast_clock_lets_a_forgotten_decree_undo_a_rotation](../tests/known-issues/restores/fast_clock_lets_a_forgotten_decree_undo_a_rotation.py) | [forgotten-decree-undoes-a-rotation](bug-forgotten-decree-undoes-a-rotation.md) |
| Skipped generations | During `rotate --keep --disks-restored`, a 0.2.0 gateway can read saved keys as absent, and 0.2.0's `rotate` and `share` can make keys unreadable. | [old_gateway_answers_absent_during_a_skipping_rotation](../tests/known-issues/skips/old_gateway_answers_absent_during_a_skipping_rotation.py), [old_rotate_discards_the_keys_of_a_skipping_rotation](../tests/known-issues/skips/old_rotate_discards_the_keys_of_a_skipping_rotation.py), [old_share_gives_a_wrong_key_in_a_skipping_rotation](../tests/known-issues/skips/old_share_gives_a_wrong_key_in_a_skipping_rotation.py) | [forgotten-decree-undoes-a-rotation](bug-forgotten-decree-undoes-a-rotation.md) |

## Wrong answers and access

| | Bug | Shown by | Tried so far |
|---|---|---|---|
| B14 | django-redis loses increments, and Laravel's rate limiter never limits, because they hide the gateway's refusal of scripts. | [django_redis_loses_increments_in_silence](../tests/known-issues/drivers/django_redis_loses_increments_in_silence.py), [laravels_rate_limiter_never_limits](../tests/known-issues/drivers/laravels_rate_limiter_never_limits.py) | Nothing |
| B5 | Past 25 million records, or beside 0.2.0's servers, a backup is no snapshot. It then fails during transactions, and can mix the times of plain writes. | [backup_that_is_no_snapshot_mixes_times](../tests/known-issues/backup/backup_that_is_no_snapshot_mixes_times.py) | [backup-holds-half-of-a-transaction](bug-backup-holds-half-of-a-transaction.md) |
| C2 | A running replica that is cut off from its peers during a revocation still takes the revoked writer's put, and later spreads it. | [cut_off_replica_takes_a_revoked_writers_put](../tests/known-issues/gaps/cut_off_replica_takes_a_revoked_writers_put.py) | [returning-replica-admits-a-revoked-writer](bug-returning-replica-admits-a-revoked-writer.md) |
| C4 | After an interrupted rotation and a reboot, a key that a dropped writer planted can appear. | [merge_spreads_a_late_carry_and_a_thiefs_key_appears](../tests/known-issues/restores/merge_spreads_a_late_carry_and_a_thiefs_key_appears.py) | [key-appears-after-its-rotation](bug-key-appears-after-its-rotation.md) |
| B15 | After a restore or a salvage, `audit` can blame honest servers. | [audit_frames_honest_servers_after_a_restore](../tests/known-issues/upgrade/audit_frames_honest_servers_after_a_restore.py) | Nothing |

## Stalls and limits that don't hold

| | Bug | Shown by | Tried so far |
|---|---|---|---|
| C5 | One liar can freeze a whole gateway or client. | [padded_promise_freezes_the_whole_client](../tests/known-issues/liars/padded_promise_freezes_the_whole_client.py) | Nothing |
| D11 | Up to f liars can stall a group or time out a gateway, and beside one an unreadable record fails other keys' writes. | [liars_of_other_groups_stall_a_group](../tests/known-issues/liars/liars_of_other_groups_stall_a_group.py), [forged_offers_time_out_a_gateway](../tests/known-issues/liars/forged_offers_time_out_a_gateway.py), [one_unreadable_record_fails_its_whole_batch](../tests/known-issues/known/one_unreadable_record_fails_its_whole_batch.py) | Nothing |
| Expired keys | Transactions starve while their keys, or those of transactions merged with them, keep expiring. | [expired_keys_starve_merged_transactions](../tests/known-issues/clients/expired_keys_starve_merged_transactions.py), [mset_never_commits_while_its_keys_expire](../tests/known-issues/clients/mset_never_commits_while_its_keys_expire.py) | Nothing |
| Steady writes | Steady writes of one key can starve transactions that read it, and those merged with them. | [steady_puts_starve_transactions_of_other_keys](../tests/known-issues/clients/steady_puts_starve_transactions_of_other_keys.py) | Nothing |
| Short lifetimes | If a gateway's clock is off by more than a key's lifetime, and that lifetime keeps being renewed, `MGET`s and transactions with the key can starve, and so can those merged with them. | [transaction_starves_beside_a_short_lifetime](../tests/known-issues/transactions/transaction_starves_beside_a_short_lifetime.py), [short_lifetime_fails_other_transactions_without_deadlines](../tests/known-issues/transactions/short_lifetime_fails_other_transactions_without_deadlines.py) | [reads-show-half-of-a-transaction](bug-reads-show-half-of-a-transaction.md) |
| D3 | One bad sector on each of more than f replicas stops their group until `salvage`. | [two_bad_sectors_stop_a_group](../tests/known-issues/replica/two_bad_sectors_stop_a_group.py) | Nothing |
| D4 | A replica behind a slow link may never catch up. | [slow_link_never_catches_up](../tests/known-issues/replica/slow_link_never_catches_up.py), [one_slow_link_blocks_a_rebuild](../tests/known-issues/replica/one_slow_link_blocks_a_rebuild.py) | Nothing |
| D5 | On a slow link, large values jam a client, and a large get or restore never ends. | [one_large_put_jams_a_slow_link_for_good](../tests/known-issues/library/one_large_put_jams_a_slow_link_for_good.py), [abandoned_large_update_jams_a_slow_link_for_good](../tests/known-issues/library/abandoned_large_update_jams_a_slow_link_for_good.py), [large_get_fetches_every_copy](../tests/known-issues/library/large_get_fetches_every_copy.py), [restore_of_large_values_never_ends_on_a_slow_link](../tests/known-issues/backup/restore_of_large_values_never_ends_on_a_slow_link.py) | Nothing |
| D6 | One group's outage can fail calls on the keys of healthy groups. | [outage_of_one_group_fails_transactions_of_the_others](../tests/known-issues/stress/outage_of_one_group_fails_transactions_of_the_others.py), [one_transaction_on_a_stalled_group_blocks_its_healthy_keys](../tests/known-issues/stress/one_transaction_on_a_stalled_group_blocks_its_healthy_keys.py), [stalled_group_takes_the_whole_byte_budget](../tests/known-issues/known/stalled_group_takes_the_whole_byte_budget.py) | Nothing |
| D7 | Reads that meet a large or merged transaction's locks flood their client. | [one_mget_of_locked_keys_starts_a_million_reads](../tests/known-issues/transactions/one_mget_of_locked_keys_starts_a_million_reads.py), [backup_floods_itself_on_a_transactions_locks](../tests/known-issues/backup/backup_floods_itself_on_a_transactions_locks.py), [gets_of_a_hot_key_flood_its_merged_transactions](../tests/known-issues/clients/gets_of_a_hot_key_flood_its_merged_transactions.py) | Nothing |
| D8 | A namespace at its quota can't finish or clean up transactions, and can stay full with every key deleted. | [full_quota_stays_full_after_every_key_is_deleted](../tests/known-issues/transactions/full_quota_stays_full_after_every_key_is_deleted.py), [full_quota_refuses_snapshots_and_deletes_in_multi](../tests/known-issues/transactions/full_quota_refuses_snapshots_and_deletes_in_multi.py), [crashed_transaction_blocks_deletes_when_full](../tests/known-issues/disks/crashed_transaction_blocks_deletes_when_full.py), [old_small_keys_cant_be_deleted_when_full](../tests/known-issues/disks/old_small_keys_cant_be_deleted_when_full.py) | Nothing |
| D9 | A client may never recover from an overload, from slow async updates or from a connection that died behind a proxy. | [update_only_client_never_recovers](../tests/known-issues/library/update_only_client_never_recovers.py), [slow_async_updates_fill_the_client](../tests/known-issues/library/slow_async_updates_fill_the_client.py), [silent_session_is_never_dialled_again](../tests/known-issues/reports/silent_session_is_never_dialled_again.py), [refused_update_drops_its_function_under_the_lock](../tests/known-issues/library/refused_update_drops_its_function_under_the_lock.py) | Nothing |
| D10 | A gateway can take gigabytes more memory than its limits say. | [exec_builds_gigabytes_of_replies_before_checking_room](../tests/known-issues/gateway/exec_builds_gigabytes_of_replies_before_checking_room.py), [crowd_on_one_large_key_passes_the_gateways_memory_limit](../tests/known-issues/stress/crowd_on_one_large_key_passes_the_gateways_memory_limit.py), [transaction_on_large_values_passes_the_memory_limit](../tests/known-issues/gateway/transaction_on_large_values_passes_the_memory_limit.py), [queued_commands_pin_input_buffers_uncounted](../tests/known-issues/gateway/queued_commands_pin_input_buffers_uncounted.py), [idle_connections_pass_the_gateways_memory_limit](../tests/known-issues/stress/idle_connections_pass_the_gateways_memory_limit.py), [mset_that_waits_for_locks_passes_the_memory_limit](../tests/known-issues/history/mset_that_waits_for_locks_passes_the_memory_limit.py) | Nothing |
| D12 | Past capacity, most writes of large values end as unknown. | [overload_of_large_values_leaves_most_writes_unknown](../tests/known-issues/stress/overload_of_large_values_leaves_most_writes_unknown.py) | Nothing |
| D13 | A hot key can starve behind paused writers, with a fast clock, with a lifetime, or under `WATCH`. | [paused_crowd_blocks_a_hot_key_for_minutes](../tests/known-issues/stress/paused_crowd_blocks_a_hot_key_for_minutes.py), [fast_clock_starves_on_a_hot_key](../tests/known-issues/library/fast_clock_starves_on_a_hot_key.py), [update_of_expiring_key_loses_its_place_in_line](../tests/known-issues/library/update_of_expiring_key_loses_its_place_in_line.py), [watched_payments_to_a_merchant_are_never_merged](../tests/known-issues/wallet/watched_payments_to_a_merchant_are_never_merged.py) | Nothing |
| D14 | After a group is removed, a client with the old map may never learn the new one. | [scan_never_learns_that_a_group_was_removed](../tests/known-issues/backup/scan_never_learns_that_a_group_was_removed.py), [export_fails_with_old_map_after_group_removed](../tests/known-issues/operator/export_fails_with_old_map_after_group_removed.py), [old_map_never_learnt_if_removed_servers_are_silent](../tests/known-issues/operator/old_map_never_learnt_if_removed_servers_are_silent.py) | Nothing |
| D16 | A replica that reboots during a change of servers does not vote until the copy ends. | [reboot_during_a_copy_does_not_vote_until_it_ends](../tests/known-issues/known/reboot_during_a_copy_does_not_vote_until_it_ends.py) | Nothing |
| D20 | Under updates, keys that move pause for seconds. | [updates_before_a_change_pause_the_moving_keys_for_many_seconds](../tests/known-issues/merge/updates_before_a_change_pause_the_moving_keys_for_many_seconds.py) | Nothing |
| Late carry | After an interrupted rotation, updates of a key can wait for a server that is down. | [late_carry_and_one_silent_server_block_a_key](../tests/known-issues/restores/late_carry_and_one_silent_server_block_a_key.py) | [key-appears-after-its-rotation](bug-key-appears-after-its-rotation.md) |
| D17 | `multi_get` fails under a small `max_in_flight`. | [multi_get_fails_under_a_small_in_flight_limit](../tests/known-issues/transactions/multi_get_fails_under_a_small_in_flight_limit.py) | Nothing |
| Full 0.1.0 disks | Disks that 0.1.0 filled refuse deletes until they are given space. | [full_disks_of_0_1_0_take_no_delete_after_the_upgrade](../tests/known-issues/store/full_disks_of_0_1_0_take_no_delete_after_the_upgrade.py) | [reserve-takes-the-whole-disk](bug-reserve-takes-the-whole-disk.md) |
| Wrong directory | A server that 0.2.0 last started on the wrong directory counts as lost after the upgrade. | [old_provisional_incarnation_discredits_the_real_disk](../tests/known-issues/restores/old_provisional_incarnation_discredits_the_real_disk.py) | [vouch-is-accepted-wrongly](bug-vouch-is-accepted-wrongly.md) |

## Smaller faults

| | Bug | Shown by | Tried so far |
|---|---|---|---|
| EXISTS | `EXISTS` of keys that hold over 64 MiB in all is refused if a transaction wrote one of them. | [exists_of_large_values_is_refused](../tests/known-issues/transactions/exists_of_large_values_is_refused.py) | [reads-show-half-of-a-transaction](bug-reads-show-half-of-a-transaction.md) |
| E1 | `EXEC` can end as `UNKNOWN` with no id to resolve. | [exec_unknown_has_no_id](../tests/known-issues/record/exec_unknown_has_no_id.py) | Nothing |
| E4 | `Loader` and `.wait()` panic inside another executor. | [blocking_calls_panic_inside_another_executor](../tests/known-issues/leads/blocking_calls_panic_inside_another_executor.py) | Nothing |
| E5 | Ten commands ignore `--json`, and `backup --json` omits its signer. | [json_flag_prints_plain_text](../tests/known-issues/wallet/json_flag_prints_plain_text.py) | Nothing |
| E6 | Django's `set_many` is refused past a transaction's limits. | [django_set_many_is_refused_past_a_transactions_limits](../tests/known-issues/reports/django_set_many_is_refused_past_a_transactions_limits.py) | Nothing |
| E9 | A stopping gateway unlinks a newer one's Unix socket, and a library transaction's `set` clears the key's deadline. | [stopping_gateway_unlinks_a_newer_gateways_socket](../tests/known-issues/drivers/stopping_gateway_unlinks_a_newer_gateways_socket.py), [transactions_set_makes_an_expiring_key_last_for_ever](../tests/known-issues/drivers/transactions_set_makes_an_expiring_key_last_for_ever.py) | Nothing |

## Left by a fix, and not shown on real processes

| | Bug | Journal |
|---|---|---|
| A4 | A merge still counts a peer whose proposal or ceiling a rival decree does not admit. Two replicas that don't vote, and each hold a record with no credential, may stall each other's merge | [merge-passes-over-a-record](bug-merge-passes-over-a-record.md) |
| A6 | Read errors on the same pages for 10 s at a start pass for bad sectors. The bytes stay in `*.unread`, and nothing reads them back | [read-errors-destroy-intact-data](bug-read-errors-destroy-intact-data.md) |
| A16 | A liar beside a restore of every disk can still void keys | [restore-voids-intact-keys](bug-restore-voids-intact-keys.md) |
| A3 | A lifetime can count from a little before its write, with a slow clock or through `put_expiring` | [lifetime-counts-from-an-old-reading](bug-lifetime-counts-from-an-old-reading.md) |
| B5 | A stolen credential can stall writes for one second in ten, and can keep backups from being snapshots | [backup-holds-half-of-a-transaction](bug-backup-holds-half-of-a-transaction.md) |
| D1 | With full disks, values near 1 MiB and one member out, two open proposals may stop a namespace's updates. It was seen once | [reserve-takes-the-whole-disk](bug-reserve-takes-the-whole-disk.md) |
| | A cluster that 0.2.0 switched to servers that never existed stays stuck | [skipped-copy-strands-keys](bug-skipped-copy-strands-keys.md) |

## Seen once or twice, with no script

- An `apply` that is killed between its two map files takes the operator's next edit for a stale list.
- A SIGHUP while a group has no quorum adopts a credential that can't work. A credential that a rotation dropped is still served ciphertext, and passes `status`.
- After disks are restored from before a rotation, `MSET`s of new keys fail, and so does a gateway's `SET` of an unrepaired key. With 4,096 credentials, admitting another takes two rotations.
- No shipped alert fires for a `stale`, `absent` or `false-refusals` liar.
- After all disks are restored, a gateway that knew later incarnations makes the group `lost`. `import` refuses 0.1.0's export of an empty namespace.
- Seed 91003631 fails `Unframed`: a founding server that first starts after several maps counts as a lost disk, which is a cost of [that fix](bug-restored-group-drops-moved-keys.md). Seed 91002043 fails `Liveness`: a write is refused for a full disk 24 ms after the disks have room again. That one is not traced.
- With `--rotate`, seed 92002441 fails `Liveness`: one call misses its deadline. It is not traced.
- One rotating seed, with f = 3 and a liar that kept taking new incarnations, failed `Drained`. It is not traced.
- Transfers to one merchant through one gateway, with 256 in flight, make under 100 a second and many errors.

## Admitted in the journal or the manual, and not yet settled

A name in brackets is a file in journal/.

| | Bug |
|---|---|
| K5 | A Redis client's own retry applies a pipeline twice: about 2 million commands, a go-redis that gives no name, over 32 MiB of plain `SET`s from redis-py, or any reconnect with default retries. Jedis and go-redis 9 were never run (gateway-timeouts) |
| K7 | A write that a proxy delayed, or that waited in a suspended machine, replaces a newer one (gateway-timeouts) |
| K9 | A resumed import leaves keys alone if someone put the old values back. A resumed backup or export mixes two dates, and says so (resumed-jobs) |
| K10 | After a rotation, f liars, a member that missed its end and one lost disk or map change make calls on a key fail. The owner must then choose between a thief's value and losing keys (rotation-and-restores) |
| K11 | After all of a group's disks are restored, an update in flight is sent again on a base that is gone, and a carried record that a liar kept can outrank later puts (rotation-and-restores) |
| K12 | The first start after an upgrade from `log-1` accepts a stray segment from the same server's other store (store-format) |
| K13 | Two operator directories can fork the map: a command killed between signing and handing out, offline signing, or two `--assume-newest` with no honest server in common (careless-operator) |
| K14 | A wrong override, or a server restored with its memory, can lose writes. So can liars, lost disks and old disks that together pass 2f (copies-of-a-server, independent-check) |
| K15 | A rotation passes over a key for which a kept writer signed a record that does not decrypt (review) |
| K16 | A reader's "expired" can go back to "present". The recorded load showed it 40 times (expiry) |
| K17 | Forwarding gateways trust each other's answers and clocks (routing) |
| K19 | A revoked or expired writer can plant values through one liar until a rotation (revoked-write-backs) |
| K20 | A liar can replay a ballot ceiling from 0.1.0 after a rotation, and block updates again (ballots) |
| K21 | A liar and an owner can give a merging replica any number of credentials. At 1 GiB of notes, every commit of every namespace fails (credential-bounds) |
| K23 | A handshake flood from thousands of networks displaces honest callers (sharing-connections). Password guesses are not limited |
| K24 | Servers see more than the brief's "sizes and access timing": a lasting id, the credential, the kind of request, and a version that counts updates |
| K25 | Overload leaves small writes unknown too: 5% of saturated puts through gateways. At twice capacity the wallet mix decays from 154,000 to 45,000 a second (flow-on-separate-machines) |
| K26 | A client whose rounds take over 3 s can be aborted on every try, and 4,096 transfers in flight give errors with no known cause (sweep-transactions, transactions) |
| K27 | Nothing mends a status record that a stolen writer has corrupted |
| K28 | Seeds 60412757, 60506053, 60611989, 60797218, 60982779, 30365659 and 30742701, and with `--rotate` 70035655 and 70088377, fail `Liveness`, and are not traced (sweep-failures) |
| K29 | Outdated offers can jam a namespace's updates until a restart. A merge can wait for ever on proposals that a liar left on an honest peer (abandoned-proposals) |
| K30 | A liar can force a merge at any time and then stonewall it. A replica that must merge can't while f others are silent or lie about their standing (merge-to-the-end) |
| K31 | One honest "forgotten" and f silent liars hold an update until its deadline, and that client's other updates of the key behind it (hot-keys, simulator) |
| K34 | A hostile writer can fill the replicas that have room, and block the others' merges. A namespace past its overdraft can't read keys on which replicas disagree (quotas) |
| K36 | A rotation under load once outlasted the check's 90 s, and may have been stuck (independent-check) |
| K38 | Deleted and expired keys keep their memory for ever, and an expired value that nobody reads stays on the disks (expiry) |
| K37 | A paused replica once died with nothing in its log (chaos) |

## Leads that nobody has tried

- One failed get ends a snapshot, and new maps or rotations restart it without limit, so a long backup may never finish. It judges expiry after its instant, so it may omit a key that was renewed in between.
- A second form of C5 in `Write::advance`. The CPU that a liar's standings and `Superseded` requests cost.
- A liar that votes but refuses facts to its peers, and so keeps restarted replicas from taking writes.
- A cluster that signs three maps before its first start may be wholly `lost`.
- A forgotten decree that returns between the next rotation's agreement and its delivery.
- An unreadable record that is overwritten between two reviews may keep a peer's merges from counting until a restart.
- The library's waiting transactions may not count against `max_bytes_in_flight`. `TTL` under a wrong clock, and transactions across groups whose clocks differ.
- One write that was saved under `WATCH` was once lost beside redis.asyncio and redis-rs. A silent reconnection may explain it.
