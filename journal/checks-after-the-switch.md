# The black-box checks after the switch

A model that had written none of the new core ran `tests/promises/run` and [the testers' scripts](final-check-scripts.md) on release builds.
Up to ten ran at once on six cores, of a machine with one to four times as much work as cores. Each ran once unless a row says otherwise, so a pass that depends on timing proves little.
The commits are, from the oldest, 9fbea0ea, 62bbe5e9 and 6c6e47a8. Later ones are not covered. "The old core" is a build of `main` from the same day.

No check showed a lost write or a wrong value. But five of the 14 stages fail, and three of those stop before their histories are checked.

| Regression | State |
|---|---|
| [A merge under load does not end beside f liars that drop their sessions](bugs/merge-restarts-with-a-liars-session.md) | Fixed |
| [A distant newcomer's copy does not catch up with steady writes](bugs/distant-copy-never-catches-up.md) | Fixed |
| [An old segment outlasts an upgrade](bugs/old-segment-outlasts-an-upgrade.md) | Fixed, and its stage passes |
| [A wrong clock fails merged transactions that meet no deadline](bugs/wrong-clock-fails-merged-transactions.md#again-on-the-core-of-ballots) | Fixed, and its script passes |

## The promises

No stage was changed.

| Stage | Commit | Result |
|---|---|---|
| `power-cuts` | 9fbea0ea | Passed: 41,977 operations were linearizable. A first run lacked `xfs_io` |
| `abandoned-updates`, `quotas`, `expiry`, `damage`, `upgrade` from 0.3.0 | 9fbea0ea | Passed |
| `too-many-liars`, `no-fsync` | 9fbea0ea | Passed: the checker caught both |
| `careless` | 62bbe5e9 | Passed in 303 s. A run on 9fbea0ea was stopped after 480 s, at its 19th mistake |
| `transactions`, `unknown-outcomes` | 9fbea0ea, 6c6e47a8 | **Failed on both,** after waiting 90 s until every honest replica votes. The old core passes each in under 70 s |
| `storm` | 9fbea0ea, 6c6e47a8 | **Failed on both.** A lost member had not merged by the end of the wait. The old core was not run |
| `upgrade-mid-rotation` from 0.3.0 | 9fbea0ea, 6c6e47a8 | **Failed on both,** in its last step: segments from before the upgrade remain 90 s after the last rotation. Every key was right in the three checks before that. The cause is not known. The old core passes |
| `unsettled` | 9fbea0ea | **Failed.** This control uses `GET` in place of `SETTLE` and `ERASE`, and must show both kinds of fault. It showed 5,250 erased keys that came back, but no wrong count. So that run does not show that `unknown-outcomes` would catch a broken `SETTLE`. The old core showed 24 wrong counts |

To reach their checkers, `transactions.py` and `unknown_outcomes.py` also ran on 6c6e47a8 with `--attack amnesiac`. Both passed. That is a weaker attack than `mixed`, so it does not replace the stages.

A `GET` does not settle. The control `unsettled` showed no wrong count because random faults now seldom leave a write on a few members: it needs promises first, and receipts soon spread it.
So `unknown_outcomes.py` now begins by doing that on purpose. It crashes three members of four at their next write to disk, which comes after their promises. Two runs with `GET` gave 50 and 200 wrong counts, and one with `SETTLE` none.
Pausing those members did not work, since a gateway keeps no promise for a plain `INCRBY`.

## The testers' scripts

There are 161 that were not outdated before the switch. Nineteen on rotations, revocations and restores were not run here. Of the other 142, 121 passed.

- 102 passed on 9fbea0ea, with their directories in memory.
- `runtime_dir_on_the_data_volume_hides_a_rollback` passed on 9fbea0ea with its volumes on a disk. It fails if the whole volume is in memory, where the marker is trusted.
- 17 need programs on the library, and passed on 62bbe5e9. Three of those programs needed the changelog's steps for `Entry` and `has_put_in_doubt`.
  Both recorders are among the 17: `record_list_appends` found one order for 5,407 calls, and `record_under_faults` found every promise kept and rejected every planted fault.
- `rolling_restart_after_a_renewal_fails_reads` passed on 62bbe5e9. On 9fbea0ea an import in its set-up had outlasted 100 s.

These are the other 21.

| Script | Result |
|---|---|
| `wrong_clock_fails_merged_transactions_without_deadlines` | Failed, and passes with the fix |
| `updates_before_a_change_pause_the_moving_keys_for_many_seconds` | Its first change did not end, on all three commits. That is the distant copy above |
| `changes_and_old_disks_under_heavy_load` | A change outlasted its 70 s, and `status` then showed it settled and healthy. Its list of servers needs `--trust-providers`. With that it passed on a later commit, with no wrong answer |
| `reboot_during_a_copy_does_not_vote_until_it_ends` | Its import outlasted 90 s, as it sometimes did before. On a later commit with 400,000 keys, the member voted after 1.7 s of a copy of 6.1 s, which the script calls too short for a verdict |
| `open_proposals_survive_merges_and_moves` | Passes with `--trust-providers` |
| `overwriting_restore_overloads_replicas_when_live_values_grew` | Passes with `import --overwrite` |
| `killed_import_overwrites_live_writes_when_resumed` | Passes with `--keep-changes` and 150,000 keys. With its 600,000, the resumed import outlasted 100 s |
| `old_disk_makes_followers_skip_a_saved_write` | No trigger. It waits for two followers to take 7 MiB each from one peer |
| `unknown_put_outranks_a_later_delete_with_right_clocks` | No trigger. Its puts end as not applied |
| `sweep_returns_before_it_has_done_anything` | No trigger. No kill left a lock that stops a reader |
| `readme_transfer_pays_twice` | No trigger. The README's transfer no longer uses `EXEC` |
| `forged_offers_time_out_a_gateway`, `liar_with_a_stray_put_stops_conditional_writes`, `liars_of_other_groups_stall_a_group`, `one_liar_makes_status_advise_salvage`, `padded_promise_freezes_the_whole_client` | No set-up. Their lying server is a patch to the old core |
| `killed_conversion_condemns_salvaged_store`, `old_small_keys_cant_be_deleted_when_full`, `old_nonce_hides_an_old_disk_from_vouch`, `rot_in_dead_records_stops_the_group_at_the_upgrade`, `upgrade_of_a_stopped_namespace_wedges_the_disks` | No set-up. They need a build of 0.1.0 |

## The scripts on rotations, revocations and restores

Twenty of those ran later, and 15 passed unchanged. In one of them, `merge_loses_a_saved_write_under_a_record_without_credential`, the reads got no answer, which its faults allow.

| Script | Result |
|---|---|
| `thiefs_key_appears_after_rotation_has_ended` | No trigger, since `revoke` has already decided the thief's write. It passes if the first `rotate` is just killed after a second |
| `cut_off_rotate_command_undoes_half_of_a_transfer` | No trigger, for the same reason. Its case of a delete passes if the cut-off command is held at a large saved value instead |
| `restore_past_two_old_rotations_loses_keys` | Passes from 0.3.0, without its wait for a question that `rotate` no longer asks |
| `one_liar_stops_every_rotation` | No set-up. Its lying server is a patch to the old core |
| `restricted_replica_drops_a_revocation` | Not run. It needs a program on the library, which was not built |
