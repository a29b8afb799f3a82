# The final check: the testers' scripts, the promises and the changed checks

A model that had written none of the code ran these on the release programs of d227d39, on six cores of a machine with three to four times as much work as cores. They don't cover later commits.

## The scripts that showed the bugs of 0.2.0

Independent testers, all models, had left 155 scripts, which are not in this repository. 140 passed unchanged. They ran once, five at a time, and were not run on 0.2.0 again, so a pass that depends on timing proves little.
No bug that is listed as fixed showed. These are the other 15.

Two show [open bugs](bugs.md):

| Script | Bug |
|---|---|
| `unknown_put_outranks_a_later_delete_with_right_clocks` | B10. 9 of 20 keys came back |
| `restore_from_before_a_change_drops_the_moved_keys` | A17. Its set-up did not allow for refusals. In an adapted copy no key reads as absent, where 962 of 2,000 did on 0.2.0. But the old group drops the 999 that moved |

Twelve were outdated by a fix. Each adapted copy passes. The first ten still fail on 0.2.0 with its own manual, and the last two are loads that never showed a bug.

| Script | What had changed | The adapted copy |
|---|---|---|
| `retries_keep_an_old_backup_checkpoint_alive` | A backup writes its parts after its last read | Kills the servers once the backup has read a megabyte |
| `one_update_on_full_disks_stops_all_commits` | About 1 MB comes free after the disks are filled | Fills them until they say that they are full |
| `node_redis_commits_without_its_watch_after_a_gateway_restart` | The manual's advice | Sets `disableOfflineQueue` if the manual says so |
| `node_redis_pipeline_says_notapplied_after_it_was_applied` | The manual's advice | Uses `Promise.allSettled` if the manual says so |
| `redis_rs_commits_without_its_watch_after_a_gateway_restart` | The manual's advice | Uses a plain connection if the manual says so |
| `going_back_on_an_empty_directory_never_rebuilds` | The manual's advice | Upgrades only as many servers as the manual allows, which makes it the script's own control |
| `forwarded_update_of_a_dead_gateway_lands_after_settle` | Only reads are forwarded | Finds the peer's key with a `GET` |
| `delayed_forwarded_update_lands_after_settle` | The same | The same. An `INCR` may now succeed, and `SETTLE` must then show it |
| `second_rotation_rolls_back_saved_updates` | `SET` is an update | Makes its unknown put with `quorate put` |
| `reboot_during_a_copy_does_not_vote_until_it_ends` | `import` is slower, and outlasted the set-up's 90 s in two of four runs | Allows the import 400 s |
| `changes_and_old_disks_under_heavy_load` | An unnamed caller gets a malformed reply to an unknown `EXEC` | Takes that for a lost connection |
| `upgrade_in_the_middle_of_a_change` | Disks from before a change that gave them keys count as lost | Runs `salvage` when `status` advises it. No key or count was lost |

A second reader, also a model, judged two copies weaker than their originals. `retries_keep` now fails before any part is written, and `upgrade_in_the_middle` may use `salvage`.

Only the fix of the manual stands behind the four rows on advice: the old settings and steps still fail.

Two rows show a cost. That import, of a million small keys at a round trip of 65 ms, took 87 s, and 10 s on 0.2.0, in one timed run of each. And two such old disks in a group of four
now stop it until `salvage`, where 0.2.0 recovered by itself.

The last script is `record_under_faults`. Beside four others, one command took 2,782 ms, where it allows 2,687, and no answer was wrong. It then passed three times with no other script beside it.

## The promises

`tests/promises/run` has 14 stages with the upgrades from 0.1.0. Twelve passed at once.

| Stage | What failed | Why |
|---|---|---|
| `power-cuts` | The rotation did not end within 90 s, so that run's history was never checked | [It was slow, and not stuck](bugs/rotation-outlasts-the-check.md#a-second-case). A build shared its cores. One more run, alone, recovered in 47 s and was linearizable |
| `damage` | Some flipped bytes never came back | The check was wrong |

`damage` takes bytes that a replica has exactly once for part of a record. Since `SET` became an update, they may belong to a closed proposal, which nothing mends. Other runs found too few such bytes to begin.
To rule out the product, three runs also rebuilt a replica from an empty disk, which brings only what is live. Of 185 samples, it had the 184 that were mended, and lacked the one that was not.
The check now fills the cluster with `import`, whose writes are puts, as its `SET`s used to be. Its limits and its verdict are the same, and it passed three times.

## Checks that their fixers had changed

| Check | Judgement | Now |
|---|---|---|
| `edited_frames_are_refused_or_canonical` | Looser than its reason. It excused any byte of a message that holds a map | Only the map's own bytes may differ. 500,000 cases passed |
| The pruning in the serializability checker | As strict. It only removes choices, so it can't accept more, and an undecided search fails | A new test compares it with trying every order, on 50,000 small histories |
| The simulator's wait for the drain | As strict. It ends early only once each replica has been empty, and all must then be empty together without the liars | Unchanged |
| The calm's reset of clocks | Looser than its reason. It also set the liars' clocks right, and one wrong server excused a refusal even with no liar | The liars' clocks stay wrong, and servers count only if more than f lie or are wrong |
| The lister without a dropped credential | As strict. Only its credential changed, and `a_dropped_credential_is_served_nothing` tests the refusal | Unchanged |
| The name in `differential.py` | Looser than its reason, which covers only lower case. No unnamed caller was compared any more | 250 more pipelines come from an unnamed caller, in upper case |
| `a_short_lifetime_starves_no_call_that_also_reads_a_deleted_key` | Weaker. Its deadline no longer lies between the two times, which is right, since calls now wait there. But the test that took over the fast clock made only a snapshot | That test also runs a transaction |

None of the tightened checks found a fault, and none was run against a mutant.

## Two tests that failed on a busy machine

Both relied on a liar that had not got ready. One killed a server before the liar's first merge, which needs every peer. The other overwrote keys before the liar had stored their first values, so it had no old record to serve.
Their set-ups now wait for that, and their verdicts are the same.
