# The promises, their tests and their results

[The contract](../docs/promises.md) is short. This entry has every smaller promise too, the tests that check each, and the results of whole runs.

A group has 3f+1 replicas. Everything here assumes that at most f of each group lie, except secrecy, which holds even if
all do. [The threat model](../docs/threat-model.md) has the other assumptions.

`tests/promises/run` checks these on real processes; [its stages and results](#the-whole-check) are below. In the tables,
`lab/` is `crates/quorate-lab/tests/cluster/`, `cli/` is `crates/quorate/tests/`, and `client/`, `protocol/`, `replica/`
and `store/` are those crates' `tests/`. Names such as `Durable` are checks that [the simulator](../crates/quorate-lab/SIMULATOR.md) makes in
every run. About 16 seeds in a million [fail its checks of progress](sweep-failures.md).

## The core promises

| Promise | Limits | Tests | Result of the whole check |
|---|---|---|---|
| **1. A write is saved only when its client holds 2f+1 replicas' signatures. It then survives f liars and any number of crashes and restarts** | Disks must honour fsync. One honest copy must be left: liars, lost disks and undetected old disks together are at most 2f. A server that is restored with its memory, or wrongly vouched for, counts as a liar | `Durable`, `Certified`; `protocol/formats/certificates.rs`: `it_takes_a_quorum_of_distinct_members`; `lab/recovery.rs`: `saved_writes_survive_killing_every_process`, `saved_writes_survive_rebooting_every_machine` | No saved write was lost. 33,514 logged certificates verified offline |
| **2. Reads of a key are linearizable, and never give a value that no writer signed** | One key at a time: multi-gets, scans and backups are not snapshots. A writer is trusted in its namespace | `Linearizable`, `Authentic`; `lab/attacks.rs`: `three_colluding_liars_of_ten_mislead_no_client` | No wrong answer in 16.8 million operations |
| **3. Servers never see a name or a value** | They see which id was touched, when, by which credential and kind of request, and its version and exact size. Size can give away a delete | `lab/privacy.rs`: `no_name_or_value_reaches_a_replica`, which also searches decrypted traffic, and `nothing_that_a_replica_sees_groups_one_users_keys`; `quorate-client/src/seal.rs`: `a_ciphertext_opens_only_in_its_own_place` | Neither was in 8.8 GB of replicas' files |
| **4. With more than f of a group down or cut off, operations stall or are refused, and are never answered wrongly** | Silent liars and merging replicas count as down | `client/operations.rs`: `too_many_servers_down_is_an_error_that_names_them`; `lab/recovery.rs`: `with_four_of_ten_down_restarting_one_restores_service` | No wrong answer through 3 outages, 2 reboots of a whole group, and 6 power cuts |
| **5. Killing, pausing, cutting off or restarting a node costs only time. One with an old or empty disk catches up before it votes** | While f others stay silent it can't catch up, and its group waits for one of them or [the operator](../docs/recovery.md#overrides). So does a group with more than f lost disks | `Merged`, `Liveness`; `lab/recovery.rs`: `a_replica_with_an_old_or_empty_disk_never_helps_to_hide_a_write`; `replica/server/recovery.rs`: `a_rolled_back_disk_is_lost_then_rebuilt`, `a_wiped_disk_is_lost_then_rebuilt` | No wrong answer through 3 wipes, 6 rollbacks and 5 damaged files. Every honest replica voted again |
| **6. A compare-and-swap or update takes effect at most once, directly after the value that it read** | A Redis client that resends by itself sends a second update. An update's function may run many times | `AtMostOnce`, `OneSuccessor`; `client/operations.rs`: `contended_updates_each_apply_once`; `cli/commands/gateway.rs`: `counts_through_two_gateways_are_each_given_once_and_in_order` | No update was lost or doubled |
| **7. Every write ends as saved, not applied, or outcome unknown, and the caller is told which** | A write of unknown outcome may take effect at any later time, until it is settled. So may one whose client or gateway died | `AtMostOnce`; `cli/commands/gateway.rs`: `an_outage_is_reported_and_what_was_not_applied_stays_so` | No write that was reported as not applied was seen |

## Other promises

The whole check also covers changes of the map, rotations, certificates, an operator's mistakes, settling, abandoned updates, quotas and
the upgrade. The rest of these have only their tests.

### Changes and recovery

| Promise | Limits | Tests |
|---|---|---|
| [Changing the map](../docs/operations.md) loses nothing, and the cluster serves meanwhile | Keys that move pause at the switch. A retired server counts toward f until it erases its key | `cli/commands/changes.rs`: `replacing_growing_and_draining_under_writes_lose_nothing`, `a_change_resumes_after_every_process_is_stopped` |
| A change whose newcomer is dead can be abandoned, or given another | Abandoned only while it copies | `cli/commands/changes.rs`: `a_dead_newcomer_is_named_and_can_be_abandoned_or_swapped`, `a_second_swap_is_refused_until_the_first_has_merged` |
| `--skip-copy` loses no write | Keys that move pause until they are copied | `cli/commands/changes.rs`: `a_dead_newcomer_is_named_and_can_be_abandoned_or_swapped` |
| A running client keeps using renamed servers, and a restarted one begins from the newest map that it learned | One replica of its map must be left, at its address | `protocol/hostile/renames.rs`: `a_client_keeps_its_sessions_to_renamed_servers`; `client/access.rs`: `a_restarted_client_begins_from_the_newest_map_that_it_learned` |
| Only the operator's key makes a map, and a map gives way only to a descendant | Two directories can split the cluster [in ways that the lock on signing does not cover](../docs/operations.md) | `cli/commands/operator_slips.rs`: `a_second_directory_signs_nothing_while_the_first_may_be_about_to`; `protocol/formats/maps.rs`: `only_the_operator_signs_maps`, `a_map_advances_only_to_a_descendant` |
| `cluster sign` refuses a draft that skips a phase, repeats an epoch or has text that a server list could not | It trusts the online machine about readiness | `cli/commands/offline.rs`: `signing_refuses_a_second_map_for_an_epoch_and_a_skipped_phase`, `signing_refuses_a_draft_whose_text_could_rewrite_the_terminal` |
| [A restored operator's directory](../docs/operations.md#after-restoring-the-directory) undoes no later map | An old `servers.toml` in a current directory is an edit like any other. A map that never reached 2f+1 can be missed, and any can with `--assume-newest` | `cli/commands/changes.rs`: `a_stale_list_undoes_nothing_however_its_directory_learns_of_later_maps`, `nothing_is_signed_until_servers_have_had_the_chance_to_show_a_newer_map`, `a_change_begins_without_a_quorum_only_on_the_operators_word` |
| A server that leaves erases its key and exits | One that is dead at the time does not | `replica/server/recovery.rs`: `a_replaced_server_erases_its_key_and_exits` |
| A replica that kept its marker votes at once, however long it was away | | `replica/server/recovery.rs`: `with_its_marker_a_server_votes_at_once_and_alone` |
| A replica that can't merge waits, and names those that it waits for. So does a group with more than f lost disks | | `lab/attacks.rs`: `a_rebooted_replica_waits_for_three_stonewallers_and_names_them`; the schedule `two-disks-lost`, with the mutant `any-number-lost` |
| A run on the wrong directory in which a server never voted leaves its real disk in good standing | | `cli/commands/operator_slips.rs`: `a_group_that_started_before_its_volumes_were_mounted_comes_back`, `a_group_that_booted_without_its_volumes_comes_back_at_the_next_boot` |
| What a group's disks still hold can be brought back, however many are lost | It takes `salvage`, which can lose writes | `cli/commands/operator_slips.rs`: `salvaging_brings_back_what_one_disk_has_left` |
| A removed key is refused, and a server that is listed again never votes on what it had | The refusal needs the earlier maps in `maps/` | `cli/commands/operator_slips.rs`: `a_removed_key_is_refused_and_its_disk_counts_for_nothing`; the schedule `newcomer-listed-again` |
| Of two running copies of a server, one exits | The copy must be able to reach the map's address | `cli/commands/operator_slips.rs`: `a_copy_of_a_running_server_exits_and_leaves_the_original_alone`, `a_copy_exits_when_the_original_comes_back` |
| An override works once, for one wait of one replica | A wrong one can lose writes | `client/access.rs`: `an_override_ends_one_wait_of_one_replica` |
| A replica that was away catches up with no reads | | `lab/recovery.rs`: `a_replica_that_was_away_converges_with_no_reads` |
| A false feed does not hold up a merge | An endless one is as good as silence | `lab/attacks.rs`: `a_rebooted_replica_rejoins_past_three_lying_feeds`; `protocol/hostile/catch_up.rs`: `a_false_feed_does_not_hold_up_a_merge` |
| No answer depends on a clock | Credentials expire by the replicas' clocks | Every check of the simulator, whose clocks jump by up to a day |

### Keys, credentials and evidence

| Promise | Limits | Tests |
|---|---|---|
| [A rotation](../docs/keys.md) loses nothing, stays linearizable, resumes after a kill, and needs no restart of clients or gateways | A write in flight may end as unknown. A reader's get may wait. On a saturated group it takes about 2,000 keys a second | `lab/chaos.rs`: `the_data_key_is_rotated_under_faults_and_gateways_follow`; `cli/commands/rotation.rs`: `a_rotation_survives_writes_and_a_kill_and_locks_out_the_thief` |
| Disks that are [restored from before a rotation](../docs/recovery.md#reopening-a-namespace) lose no key that they hold. Calls work, or fail and name the cause until the owner rotates again | Stop a running `rotate` first | `cli/commands/rotation/restores.rs`: `disks_from_before_a_rotation_lose_no_key`, `a_group_that_is_restored_alone_loses_no_key_even_where_its_slots_move`, `a_rotation_does_not_resume_past_what_a_restore_undid` |
| Of two rotations at once, at most one succeeds. A revoked credential is not given the data key | | `cli/commands/rotation/owners.rs`: `of_two_rotations_at_once_at_most_one_succeeds`, `a_revoked_credential_is_not_given_the_data_key` |
| Nothing that a namespace signs stops a rebuild, or has an honest server blamed | | `protocol/hostile/rivals.rs`: `a_record_that_a_later_or_rival_charter_disowns_stops_no_rebuild`; the simulator's hostile namespace |
| A rotation locks out a thief | The thief can still test guessed names, and decrypt old copies | `quorate-lab/src/sim/tests.rs`: `rotations_lock_out_the_thief_and_lose_nothing` |
| A caller with no credential, or with another's and not its key, can't read or write | It can get the map and a replica's state | `replica/server/bad_input.rs`: `strangers_and_malformed_frames_harm_nothing` |
| A credential can't touch another namespace, and a reader can't write | A busy namespace slows the others | `client/access.rs`: `namespaces_do_not_touch`, `a_reader_only_reads` |
| Expiry and revocation end sessions, and keep saved writes | Its signatures stay valid until a rotation | `client/access.rs`: `expiry_ends_sessions_and_keeps_writes`, `revocation_ends_sessions_keeps_writes_and_survives_restarts` |
| A revoked or expired writer can't plant a value without a lying replica | A get of its saved record may wait for repair | `protocol/hostile/revocations.rs`: `a_reader_cannot_plant_the_record_of_a_revoked_or_expired_writer`; the directed schedule `saved-then-revoked` |
| A revocation is on disk before it is acknowledged, and a rebuilt replica knows it before it votes | | `protocol/hostile/revocations.rs`: `a_revocation_is_acknowledged_only_once_it_is_on_disk`, `a_rebuilt_replica_knows_a_revocation_before_it_votes`, `a_rebuilt_replica_takes_what_a_revoked_writer_had_saved` |
| `revoke`, `rotate --keep` and `share` refuse [a mistyped key](../crates/quorate/README.md#naming-a-credential) | Not with `--unlisted` | `cli/commands/data.rs`: `a_key_that_nothing_shows_was_issued_is_refused` |
| A client takes a data key only from its namespace's owner | | `protocol/hostile/operator.rs`: `a_client_takes_a_data_key_only_from_its_own_owner` |
| A certificate can be checked offline | It names the key by its id | `cli/commands/data.rs`: `a_certificate_is_checked_offline_against_any_map_of_its_cluster` |
| A certificate is saved or logged with the map of its own epoch | A client keeps its last 64 maps | `quorate/src/data.rs`: `a_certificate_is_saved_with_its_own_map_though_newer_ones_have_arrived`; `client/operations.rs`: `a_certificate_log_that_is_started_again_gets_the_map_again` |
| A certificate log or map cache that can't be written fails no operation | | `client/operations.rs`: `a_certificate_log_that_cannot_be_written_fails_no_write`; `cli/commands/data.rs`: `output_files_replace_no_device_or_link_to_one` |
| An audit's proof never blames an honest server | A careful liar is never proved one | `Unframed`; `lab/audit.rs`: `a_replica_that_votes_without_storing_is_proved_a_liar_and_no_other_is` |
| `status` marks a replica as misbehaving only on the word of f+1 peers, or for a map that it invented | A liar can report itself healthy | `quorate/src/status/report.rs`: `it_takes_f_plus_1_peers_to_mark_a_liar`, `an_invented_map_marks_its_claimant` |

### The library and the gateway

| Promise | Limits | Tests |
|---|---|---|
| Dropping a future cancels nothing, and a panic in an update's function fails only that update | | `client/operations.rs`: `operations_outlive_their_futures_and_their_client`, `a_panic_fails_only_its_own_update` |
| After [`settle`](../docs/library.md#after-an-unknown-outcome), no update of the key takes effect whose client had died or answered | Unless it built on another client's unknown put | `Settled`; `client/unknown.rs`: `no_unknown_update_takes_effect_after_a_settle` |
| A client's write of a key comes after its own earlier puts of that key whose outcome was unknown | Only while that client runs | `Settled`; `client/unknown.rs`: `a_key_that_was_removed_after_an_unknown_put_stays_absent`, `unknown_puts_are_bounded_and_finished_in_the_background`; `protocol/hostile/late.rs`: `a_settle_covers_a_put_whose_deadline_had_passed_unnoticed` |
| Forked processes share no key or random number, and the library changes no limit of its process | Open the client after the fork | `client/host_process.rs`: `forked_processes_share_no_random_number_and_keep_their_limits` |
| If the client's thread dies, a read ends as not applied and a write as unknown | | `quorate-client/src/pending.rs`: `when_the_thread_dies_only_a_write_has_an_unknown_outcome` |
| An update [waits in a line](../docs/library.md#waiting-in-line) that moves. Liars alone can't extend its wait, and a timeout that the caller set holds | Ten minutes at most, and never through a gateway | `protocol/hostile/lines.rs`: `an_update_outlasts_its_timeout_while_the_line_moves`, `a_liars_notices_move_no_deadline`, `a_callers_latest_deadline_holds_in_a_line_that_moves` |
| [The gateway](../docs/gateway.md) answers in order, applies a connection's commands in order, and refuses what it can't honour | With `--unordered-pipelines`, different keys run concurrently | `quorate-lab/tests/cluster/pipelines.rs`; `quorate-gateway/src/tests/waves.rs`; `quorate-gateway/src/tests/`: `a_pipeline_answers_as_one_command_at_a_time_does`, `an_unknown_outcome_fences_its_key_until_the_peer_has_been_told`, `nothing_inside_a_refused_transaction_runs` |
| A gateway answers before stock Redis clients give up, and does not run a write that waited out its timeout while the gateway was paused | [Long pipelines, and delays that the gateway can't see](../docs/gateway.md#timeouts) | `quorate-gateway/src/tests/deadlines.rs`; `cli/commands/gateway.rs`: `a_write_that_waited_out_a_frozen_gateway_does_not_replace_a_newer_one`; `tests/redis-clients/pauses.py` |
| A gateway never writes and then drops the reply for lack of memory, and a connection that does not read leaves room for others | [Thousands of them can exhaust it for 2 s](../crates/quorate-gateway/README.md#limits) | `quorate-gateway/src/tests/limits.rs`: `a_reply_that_cannot_fit_is_refused_before_its_write`, `peers_that_never_read_leave_room_for_others_and_give_way` |
| A gateway's read never uses a round that began before it, and a partial `DEL` is never `NOTAPPLIED` | | `quorate-gateway/src/tests/ordering.rs`: `a_read_never_joins_a_round_that_began_before_it`, `a_partial_delete_is_never_reported_as_not_applied` |
| A gateway that is not on loopback needs a password and TLS, and no browser can send it commands | Guesses are not rate-limited | `quorate-gateway/src/security.rs`: `other_addresses_need_both_a_password_and_tls`; `quorate-gateway/src/tests/commands.rs`: `the_password_guards_every_command`, `http_closes_the_connection_before_its_body` |
| A gateway's logs and metrics hold no key, value or password | The test covers keys and values | `cli/commands/gateway.rs`: `an_outage_is_reported_and_what_was_not_applied_stays_so` |
| Its replies are those of Redis | [Some errors and descriptions differ](../docs/gateway.md#commands) | `tests/redis-clients/run`, which compares them with a Valkey server's |
| A gateway that is told to stop answers the commands that it has taken | For three timeouts and a second | `cli/commands/gateway.rs`: `shutdown_finishes_the_commands_in_flight` |

### Listing and backup

| Promise | Limits | Tests |
|---|---|---|
| A liar can't hide a key from [a listing or backup](../docs/backup.md), and both resume | Not a snapshot | `Listed`, with the mutant `listing-drops-a-lone-id`; `client/scan.rs`: `a_liar_hides_nothing_and_blocks_nothing`; `cli/bulk.rs`: `an_interrupted_backup_resumes_and_restores_into_a_new_cluster` |
| A listing takes one pass and bounded memory, whatever liars list, and holds up no other namespace | A new map starts the pass again. It fails if the quorum needs an endless list | `quorate-engine/src/listing/tests.rs`: `an_endless_list_is_held_near_the_honest_ones_even_if_it_starts_again`; `quorate-client/src/roll.rs`: `it_acts_as_a_sorted_map_with_few_ids_in_memory_and_few_files`; `protocol/hostile/namespaces.rs`: `a_crowd_of_listings_holds_up_no_other_namespace` |
| An export resumes, and overwrites no file | | `cli/bulk.rs`: `an_interrupted_export_resumes_and_imports_elsewhere` |
| A checkpoint holds no name or value, and confirms no guess of one | | `cli/bulk.rs`: `an_interrupted_export_resumes_and_imports_elsewhere`; `cli/bulk/resuming.rs`: `an_imports_checkpoint_is_private_and_confirms_no_guess` |
| A resumed import or restore that succeeds has left every key in the namespace | A resumed import keeps values that were written since, and counts them | `cli/bulk/resuming.rs`: `an_import_that_succeeds_has_every_key_though_its_earlier_run_was_undone`, `an_earlier_restore_neither_stands_for_lost_keys_nor_permits_overwriting` |
| A resumed backup or export checks its earlier output, and copies of a job may race | It is not current, and says so | `cli/bulk/resuming.rs`: `a_resumed_backup_checks_its_parts_and_says_if_it_is_not_current`, `a_resumed_export_writes_only_to_its_own_unchanged_file`, `copies_of_a_job_that_race_leave_one_whole_result` |
| `import` refuses an export that failed or was cut short | From a pipe it has imported the lines that came. | `cli/bulk/pipes.rs`: `import_refuses_an_export_that_failed_or_was_cut_anywhere`, `an_export_that_was_killed_before_its_first_line_is_not_taken_for_an_empty_one` |
| Each line of `list` reaches its key | | `cli/bulk/pipes.rs`: `each_listed_name_reaches_its_key` |
| An import resumes, and a key's last line wins | One that fails has written some of its keys | `cli/bulk.rs`: `import_takes_files_as_people_save_them_and_resumes_after_a_mistake`, `the_last_line_of_a_key_wins_in_an_import_that_takes_several_clients` |
| A backup is encrypted, and `restore` stops at a damaged part, and refuses a namespace that holds other keys or values | Unless it has `--overwrite` | `cli/bulk.rs`: `an_interrupted_backup_resumes_and_restores_into_a_new_cluster` |
| With `--skip-unreadable`, a writer's bad record keeps no other key from being copied | | `cli/bulk.rs`: `a_writers_rubbish_does_not_keep_the_other_keys_from_being_copied` |

### Disks and files

| Promise | Limits | Tests |
|---|---|---|
| A crash drops a torn commit whole, and nothing before it | | `store/conformance/crashes.rs`: `a_torn_commit_is_dropped_whole`, `nothing_saved_is_lost_to_kill_9` |
| [Damage](../crates/quorate-store/README.md) is never read as an absent key, nor a reused file's old contents as records | It is found when it is read or scrubbed | `store/conformance/damage.rs`: `damage_is_never_read_as_absence`; `store/conformance/space.rs`: `what_a_reused_file_held_is_never_read_again`; `replica/server/recovery.rs`: `a_file_damaged_in_service_is_repaired_in_process` |
| A full disk refuses writes, serves reads and recovers. A lack of file descriptors counts as one | | `lab/resources.rs`: `a_full_disk_refuses_writes_serves_reads_and_recovers`; `store/no_descriptors.rs`: `a_store_with_no_descriptor_for_its_next_segment_refuses_commits_and_recovers` |
| [Compaction can run](../crates/quorate-store/README.md#a-full-disk) on a full disk, so deletes and dropped records free space | The disk must once have had room for the reserve | `store/conformance/space.rs`: `random_overwrites_go_on_when_the_records_take_four_fifths_of_the_disk`, `deletes_get_a_store_out_of_a_disk_that_it_filled` |
| A dropped record never returns | Under 3% of a segment may stay on the disk as garbage | `store/conformance/retention.rs`: `a_slot_that_comes_back_has_only_what_was_written_since` |
| [A stray or older file](../crates/quorate-store/README.md#stray-files) in a store is refused, or the disk counts as lost | The marker, not the store, notices an older copy of the whole directory. A `log-1` store is checked less until its first start | `store/conformance/strays.rs`; `lab/store_files.rs`: `a_peers_segment_never_helps_to_hide_a_write` |
| A failed write or sync costs no replica its disk | Unless the cause is a lack of space, the replica exits | `store/conformance/faults.rs`; `cli/commands/system_calls.rs`: `a_sync_that_fails_on_every_server_costs_none_its_disk` |
| After a commit has failed, a store takes no more. It refuses a second process, and files of a later format | | `store/conformance/basics.rs`: `a_failed_commit_poisons_the_writer`, `only_one_opens_a_store`, `foreign_files_are_refused` |
| [A read from the disk](../crates/quorate-store/README.md#cold-reads) holds up no other request | The file system must have `RWF_NOWAIT` | `protocol/hostile/cold.rs`: `a_cold_read_holds_up_nothing_else`, `a_flood_of_cold_reads_is_shed_and_starves_no_other_session`; `store/conformance/cache.rs`: `a_record_that_is_tried_for_comes_without_a_blocking_read` |
| No setting puts the marker inside the store, or makes a commit too large for it | | `replica/server/bad_input.rs`: `a_marker_inside_the_store_is_refused_however_its_path_is_spelled`, `no_setting_lets_a_commit_outgrow_the_store` |
| Stores, certificates and the wire format keep their formats | [The changelog](../CHANGELOG.md) has each exception | `store/conformance/format.rs`: `version_2_still_opens`; `store/conformance/upgrade.rs`; `protocol/formats/fixtures.rs` |
| A cluster that the last release wrote opens whole, with its keys, credentials, maps, certificates and backups | | `cli/commands/released.rs`, on the archives that `cli/fixtures/make` made with that release |
| Secret files are private, and never overwritten | | `quorate-files/tests/files.rs`: `a_key_is_private_and_never_overwritten`; `cli/commands/slips.rs`: `a_cache_or_a_log_never_costs_a_secret_file` |
| No error repeats a secret that was given in place of its path, or a value | A misspelt option or field name is repeated. Only Quorate's, age's and PEM secrets are recognised | `cli/commands/slips.rs`: `a_secrets_text_in_place_of_its_path_is_not_repeated`, `a_misplaced_value_is_not_repeated` |
| No output replaces a link or a device, and `export` takes no file that it did not make | | `cli/commands/data.rs`: `output_files_replace_no_device_or_link_to_one`; `cli/bulk.rs`: `an_export_takes_no_file_that_it_did_not_make` |
| A command that has succeeded has synced every directory that it changed | | `cli/commands/system_calls.rs`: `a_command_that_has_succeeded_has_synced_every_directory_that_it_changed` |

### Overload and bad input

| Promise | Limits | Tests |
|---|---|---|
| Overload is refused, and a flood starves no other client | | `lab/resources.rs`: `overload_is_shed_and_a_flood_starves_nobody` |
| Input past a limit is refused, with the cause | | `client/operations.rs`: `the_limits_are_exact`; `replica/server/bad_input.rs`: `strangers_and_malformed_frames_harm_nothing` |
| Memory for a session, a turn's replies and a client's operations is [bounded](../docs/limits.md) | [A merge takes what peers show](../docs/threat-model.md#limits) | `protocol/hostile/memory.rs`: `a_line_that_moves_all_at_once_is_shown_no_large_value`, `ceilings_do_not_pile_up_while_the_disk_is_full`; `client/operations.rs`: `bytes_in_flight_are_bounded`; `quorate-gateway/src/tests/limits.rs`: `a_peer_that_never_reads_is_held_to_its_limit_and_then_dropped` |
| No namespace takes another's share of a replica's memory | It can slow the others | `protocol/hostile/shares.rs`: `a_crowd_of_writers_leaves_room_for_the_writes_of_another_namespace`, `audits_read_little_in_a_turn_and_hold_up_no_other_namespace` |
| Credentials and revocations are [bounded](../docs/keys.md#how-many-credentials), and no merge loses one that is needed | A merge takes every writer's credential | `protocol/hostile/credentials.rs`: `a_merge_keeps_out_everyone_whom_any_replica_revoked`, `a_merge_takes_the_records_of_writers_that_repair_had_no_room_for` |
| A [quota](../docs/quotas.md) refuses growth as not applied, and an eviction frees a namespace's space for good | A namespace may pass its quota by its overdraft | `cli/commands/space.rs`: `a_quota_refuses_growth_as_not_applied_until_keys_are_deleted`, `an_eviction_needs_confirming_and_gives_the_disk_back_for_good` |
| On full disks, reads and deletes go on, also after the group reboots | Deleting very small values frees little | `cli/commands/space.rs`: `a_namespace_that_fills_one_shared_disk_deletes_its_way_out`, `reads_go_on_with_most_disks_full_and_after_a_reboot` |
| Updates work again by themselves, however many were abandoned | A writer must be connected. It takes a few seconds | `lab/abandoned.rs`; `Drained`; the schedules `full-of-different-proposals`, `adopters-die` and `liar-fills-the-reserve` |
| Open proposals are bounded over all namespaces, and in a merge | A peer that lists too many does not count toward the merge | `protocol/hostile/proposals.rs` |
| One namespace can't use up another's room for proposals and waiting updates | They share disk, index and CPU | `protocol/hostile/namespaces.rs`: `one_namespace_cannot_make_a_replica_forget_the_headers_of_another`, `places_in_line_are_bounded_over_all_of_a_namespaces_sessions` |
| No namespace or credential can take every connection. Peers and the operator always get in | A flood of handshakes from thousands of networks can displace an honest one | `cli/commands/crowds.rs`; `quorate-net/tests/sessions.rs`: `at_the_limit_the_largest_holder_gives_way_and_peers_and_the_operator_get_in` |
| A log that can't be written, or SIGHUP, stops no replica or gateway | Log lines are lost | `cli/commands/logs.rs` |
| `status` and `can-stop` count only replicas that answer reads correctly and finish a commit | A liar that lies rarely, or only about writes, can pass | `lab/status.rs`; `cli/commands/status.rs` |
| Strangers can't crowd out a caller with a credential | They can spend bandwidth | `quorate-net/tests/sessions.rs`: `silent_callers_cannot_crowd_out_a_real_one`, `strangers_that_greet_cannot_crowd_out_a_real_caller` |
| Liars can't use up a namespace's ballots, and a rotation undoes what a stolen writer did to ballots and counters | Liars can put ballots a minute ahead of the clock | `Ballots`; `protocol/hostile/rotations.rs`: `a_members_ceiling_from_a_closed_era_never_counts_again`, `a_writer_that_was_left_behind_gets_no_promise` |
| What a liar can make a client keep is bounded | 128 MiB for each replica | `protocol/hostile/retention.rs`: `a_read_drops_the_values_of_a_member_whose_answers_stop_counting`, `all_reads_together_keep_a_bounded_amount_from_one_member` |
| A liar's forged maps and standings cost clients, listings and replicas few checks | It can spend their bandwidth | `protocol/hostile/floods.rs`: `a_client_checks_few_of_a_liars_forgeries`, `a_replica_checks_few_of_a_liars_forgeries`; `quorate-engine/src/listing/tests.rs`: `a_member_that_forged_a_map_has_no_other_checked_for_a_while` |

## The whole check

```sh
apt-get install xfsprogs eatmydata libfaketime redis-tools python3-venv
EARLIER=path/to/last/release tests/promises/run    # as root; about fourteen minutes
```

`EARLIER` names a directory with the last release's two binaries. Without it, the upgrade stages are left out.
These results are from one run, on release builds and a 32-core AMD EPYC machine that also had other work.

The first five stages are runs of [`quorate-lab chaos`](../crates/quorate-lab/README.md#chaos) at f = 3. The first two must fail, to show
that the check can.

| Stage | What runs | Result |
|---|---|---|
| `too-many-liars` | Seven of ten replicas serve stale records | Caught: two updates followed one value |
| `no-fsync` | Power cuts, with fsync turned off | Caught: two updates followed one value |
| `storm` | 90 s of every fault but power cuts: 79 in all, with 3 replacements, a new group and rotations | Passed: 9.3 million operations, 74,000 a second, and 871,317 lies. 0.2% of the library's operations ended in an error, and 2.9% of the gateways', over half of them because the gateway was down. Recovery took 29.0 s of the 90 allowed, and the counts and rate include it |
| `power-cuts` | 45 s with 6 power cuts, of up to three replicas or a whole group, among delays, killed clients and rotations | Passed: 7.3 million operations, 105,000 a second, and 939,900 lies. 0.2% ended in an error. Recovery took 19.6 s |
| `careless` | 60 s of [an operator who makes mistakes](../crates/quorate-lab/README.md#a-careless-operator), among three `amnesiac` liars | Passed: 52 slips of all 19 kinds, and 161,606 operations |

`storm` and `power-cuts` have two groups, three colluding liars in the first, and three gateways. Five clients do every kind of
operation on contended keys, and wallet traffic keeps 8,192 more in flight, half of them through the gateways. Each stage that must pass
also planted 500 faults in copies of its history, and the checker found them all. On a machine with far more work than cores, a rotation
[can outlast the 90 s](independent-check.md#a-rotation-that-ran-out-of-time) that recovery is allowed.

The other stages are Python scripts that use redis-py, `redis-cli` and the `quorate` command. The first of them must fail.

| Stage | What runs | Result |
|---|---|---|
| `unsettled` | The next stage, with `GET` in place of `SETTLE` and `ERASE` | Caught: 386 counts changed after they were read |
| `unknown-outcomes` | Clients settle each unknown increment and erase each key that they set, among three liars of ten. Replicas and gateways are killed and paused, replicas reboot, and the data key is rotated | Passed: 1.1 million operations. Of 2,322 unknown increments, 810 were settled as applied, and none of the rest took effect later. No erased key came back |
| `abandoned-updates` | With one liar of four, a gateway is killed six times with 200 updates of 1 MB in flight. Then 40 `redis-cli --pipe` loaders send 1.2 million increments | Passed: updates worked within 1.3 s each time, and the counters agree with the replies. Another namespace saved all of its 340 swaps |
| `quotas` | With one liar of four, writers overfill a quota while replicas and gateways are killed. A disk is wiped, the keys are deleted, and the namespace is evicted while one replica is down. The group reboots twice | Passed: no refused write was seen and no saved one lost. The evicted namespace stayed out, and another was whole |
| `upgrade`, `upgrade-mid-rotation` | Release 0.1.0 fills two namespaces on four honest replicas, revokes, rotates, replaces a server and backs up. Its gateway is then killed until updates fail. In the second stage it also leaves a rotation unfinished | Passed: updates worked within a second of the start. Over 37,000 keys, the credentials and the certificates were right after the upgrade, after compaction, after a reboot of all, and once no old segment was left. The old backup restored whole |

The stages `transactions`, `expiry` and `damage` came later. They are described with [the latest run of the whole check](independent-check.md#after-transactions-expiry-and-the-rebuilt-data-path).

The whole check does not cover a real disk's write cache. Nor does it cover replicas' clocks that differ or draining a group, which the simulator and
the runs below do. The wallet traffic's final reads cover only its 1,000 most popular keys. A run this short
[can miss f+1 liars](independent-check.md#what-it-found), so the exact threshold rests on the simulator's mutants.

## On separate machines

Two groups at f = 3 ran a build from shortly before release 0.1.0 on 22 one-core virtual machines: twenty members, with three colluding liars in each group,
and two spares. An eight-core machine ran three gateways, six of `chaos`'s clients, and the wallet mix on 200,000 keys
with 8,192 operations in flight, half of them through the gateways. A fourth gateway ran on a machine of its own. That build has an earlier data path and store format, and its gateways also handed operations to each other.

A loss of power killed the replica, dropped its unsynced writes and emptied its runtime directory. In all but the first run, a client or
gateway was also killed or frozen about every 4 s. Every operation was recorded, and every key was read at the end.
[The lab's page](../crates/quorate-lab/README.md#a-run-on-your-own-machines) has the commands. No script in the repository repeats the faults.

| Liars | Faults | Result |
|---|---|---|
| `mixed` | With fsync turned off, one group loses power | Caught: lost writes, by library and by gateway |
| `mixed` | 260 s. A whole group loses power 5 times, also during a rotation and its own recovery. Three replicas do twice, and the fourth gateway once. 7 partitions, two of them one-way. 2 wipes and 4 rollbacks. Five of each group are killed at once, and four paused. 2 replacements | Passed: 31.2 million operations, and 7.3 million lies |
| `amnesiac` in one group, `stale` in the other | 210 s. A whole group loses power 4 times, also during a replacement, a rotation and a drain. 4 partitions, one of them one-way. 4 wipes and 6 rollbacks, up to three of a group at once. Four of each group are paused. Packets are lost and reordered. The clocks of four replicas and the fourth gateway are an hour off | Passed: 18.5 million operations, and 60.7 million lies |
| The same | 150 s. A group is drained, and three of the other lose power as they copy | Passed: 12.1 million operations, and 59.7 million lies |

Each row is one run. The load was 62,000 to 98,000 operations a second, outages included, and 1.3 to 1.7% ended in an error or with
their client. The final reads are 2.6 to 5.7 million of a run's operations. In each run that passed:

- The record was linearizable, no write that was reported as not applied was seen, and the checker found 1,300 planted faults.
- 21,000 to 37,000 certificates verified offline, and no name or value was in the replicas' 2 to 3 GB of files.
- Each change and rotation finished, every honest replica voted again with no override, and every server that left erased its key.

| Case | What happened |
|---|---|
| More than f of each group are out, 9 times | 134,000 operations began meanwhile, and none succeeded before the outage ended |
| `cluster apply` begins while four of each group are cut off | It signed nothing until they were back, and then finished |
| A whole group loses power, in the second run | Honest replicas voted 0.8 to 1.6 s after they were started, not counting a machine's boot |
| Three replicas reboot while their group, at full load, copies a drained one's keys | They voted after 29 s. The group served meanwhile, on the other seven |

With three honest replicas out beside three `mixed` liars, writes stalled for up to 4 s at a time, as promise 4 allows.

These runs do not cover adding a group, recorded clients on several machines, torn writes, or a real disk's write cache.

## Faults that other stores have shipped

| Where | Kind of fault | What rules it out here |
|---|---|---|
| etcd #18424 | A retry applies a write twice | `AtMostOnce`; `lab/known_faults.rs`: `abandoned_updates_are_not_retried_and_do_not_lock_their_key`. **Not ruled out** for a Redis client that [resends by itself](../docs/gateway.md#errors) |
| CASSANDRA-12126, TiKV #13550 | A half-accepted proposal appears late, or a compare-and-swap races a put | `Linearizable`, with the mutants `unfinished-ignored` and `mismatch-not-saved`; `protocol/formats/versions.rs`: `nothing_falls_between_a_version_and_its_successor` |
| Scylla #15243, riak_kv #1094 | Tombstones bring back old values, or remove new ones | `lab/known_faults.rs`: `a_delete_neither_revives_an_old_value_nor_kills_a_new_one` |
| Monzo, July 2019 | Empty replicas count toward a read's quorum | `lab/recovery.rs`: `a_replica_with_an_old_or_empty_disk_never_helps_to_hide_a_write`; the mutant `no-adoption` |
| Garage, under Jepsen | A change of layout breaks consistency, or deletes have an order of their own | `lab/chaos.rs`: `a_group_is_added_under_faults`, `servers_are_replaced_under_faults`, whose clients delete too |
| etcd #14370, #13766 | A reply or a progress marker comes before its data is on disk | The `power-cuts` stage; the mutants `vote-before-durable` and `cursor-past-marker`; `store/conformance/basics.rs`: `a_commit_is_hidden_until_its_marker_is_written`; `protocol/hostile/revocations.rs`: `a_revocation_is_acknowledged_only_once_it_is_on_disk`; `cli/commands/system_calls.rs` |
| pebble #453, fjall #311 | Damage passes for the end of the log | `store/conformance/damage.rs`: `damage_among_the_latest_commits_is_not_read_as_the_end` |
| etcd #20418 | A late reply answers a later request | `lab/known_faults.rs`: `a_late_reply_is_not_taken_for_that_of_a_later_request`; the `mismatched` and `duplicates` liars |
| monad-bft #2086, relab/hotstuff #244 | A repeated signer counts twice, or spoils a certificate | `protocol/formats/certificates.rs`: `a_repeated_signer_counts_once_and_spoils_nothing`. The whole check repeats the first half in a release build |
| Sui #15532 | Split votes lock a key | `Liveness`; the schedule `pursuit-sees-a-rival`; `lab/known_faults.rs`: `abandoned_updates_are_not_retried_and_do_not_lock_their_key` |
| Bitwarden #7709 | A rotation misses data, which becomes unreadable | `lab/known_faults.rs`: `a_rotation_from_a_partial_view_loses_no_key` |
| Vault #3140 | A wrong key gives no clear error | `client/access.rs`: `mismatched_secrets_keys_and_clusters_are_named_at_open` |
| TiKV #5420 | A full disk stops nodes for good | `lab/resources.rs`: `a_full_disk_refuses_writes_serves_reads_and_recovers` |
| Scylla #1466 | Repair exhausts memory | `protocol/hostile/catch_up.rs`: `memory_for_a_backlog_is_bounded_however_slow_the_disk`; `protocol/hostile/backlog.rs`: `a_rebuild_holds_little_more_than_its_disk_has_taken`; `protocol/hostile/repair.rs`: `old_writes_cannot_fill_a_rebuilding_replica`. These bound the state machine, not a whole process |
| Scylla #8987 | Repair raises tail latency | Tests assert no speed. `protocol/hostile/catch_up.rs` bounds a peer's share of a serving replica's time, and `bench/hour-away` measures live traffic during a repair |
