# The promises and the testers' scripts, after the fixes of 0.4.1

A model ran both on the release programs of f9761dba and dbb5438d. The machine had three to five times as much work as cores, and some of that was these runs.

## The promises

`tests/promises/run` did **not** pass five times running. No stage showed a wrong answer or a lost write, but for the three that must. These are five runs of dbb5438d, two or three at a time.

| Stage | Passed | Why it failed |
|---|---|---|
| `storm` | 4 of 5 | [The rotation took over 90 s](bugs/rotation-outlasts-the-check.md), which is open |
| `power-cuts` | 3 of 5 | The same |
| `damage` | 4 of 5 | [The check was wrong](bugs/three-stages-failed-by-their-own-fault.md) |
| The other nine, with `quotas` | 5 of 5 | |

One earlier run, of f9761dba, failed only `no-fsync`. The stage `upgrade` failed at its first try from 0.4.0. [Both checks were wrong](bugs/three-stages-failed-by-their-own-fault.md).
The two upgrades from 0.4.0 then passed once each. Each takes 15 GB, so a run from 0.3.0 was stopped for lack of space.

`quotas` had once ended with an honest replica that did not vote. It passed 60 more runs alone. With [30 earlier ones](bugs/peers-writes-use-up-the-reserve.md), that has not recurred in 96 runs, and its cause is unknown.

## The scripts

Independent testers, all models, left these scripts, which are not in this repository. Of 225 that ran once, 198 passed, four showed a fault, and 23 failed in their set-up.
None of the four is a regression. [The six lying servers](six-liars.md) passed too.

| Script | Verdict |
|---|---|
| `watch_conflicts_fill_a_quota_with_receipts_that_nothing_frees`, `revoke_times_out_after_an_upgrade_with_one_member_down_and_one_behind` | Both bugs were listed as open |
| `pipelined_payments_to_one_merchant_fail_with_no_fault` | It failed two of four runs. In the worse one, 622 of 6,500 payments failed, and 128 of those as unknown. On 0.4.0, 15,530 of 29,250 failed |
| `a_crowd_that_pushes_to_one_list_gets_almost_nothing_saved` | It failed one of four runs, with nothing unknown. On 0.4.0, 9,133 pushes were unknown |

### How to adapt the others

Copies of the 23 pass with the changes below. So do copies of the 11 that [were outdated before](final-check-scripts.md). A script is named by its first words.
One with a star was also run on 0.2.0, and still fails there. The others were not seen to fail after the change.

| Script | The change |
|---|---|
| `rotation_after_a_restore`\*, `old_decree_undoes`\*, `restored_group_serves`\*, `audit_frames`\*, `whole_group_restored`, `restoring_one_server_after`, `restore_during_a_change`, `two_old_disks_lose` | Delete `birth` from the copy. It then serves at once, as a volume's snapshot does. Count a server that is `cut_off` as voting |
| `old_disk_makes_followers`\* | The same. Followers now take under 7 MB, so go on after 15 s if they have taken 1 MB. Stalling them at 1 MB was too weak, since 0.2.0 then passed |
| `a_salvage_ignores` | Run `mark-restored`, and wait until the members are `restored` or voting |
| `one_lying_server_makes` | The same. Its verdict looked for an outdated message, so require that the command succeeds and the key has the copy's value |
| `restore_from_before_a_change_drops` | Run the salvage that `status` advises. It passes on marked and unmarked copies |
| `restore_past_two`\* | Accept any refusal from the first `rotate` |
| `killed_import_overwrites` | Pass `--keep-changes` when the command asks for it |
| `overwriting_restore_overloads`, `retries_keep` | Import with `--overwrite`. The second kills the servers once the backup has written a megabyte |
| `pipelined_get_finds`\* | The gateway merges the `MSET`s, so make every other one a `SETTLE` |
| `sweep_returns` | A reader now gets past an `MSET`'s locks. Use a transaction that watches the key which the put then replaces |
| `unknown_put_outranks` | Hold back the records by their size, and not by the time |
| `thiefs_key_appears`\*, `cut_off_rotate`\*, `second_rotation_rolls` | No client proposes the void or stranded write any more, so go on if none does |
| `rotation_refused_on_full`\* | A namespace stops at its share, so let another program fill the rest |
| `open_proposals_survive` | Pass `--trust-providers`. It now counts no open proposal, so it proves less |
| `readme_transfer_pays` | The README's transfer is a script, so kill the gateway at that reply |
| `reboot_during_a_copy`, `one_update_on_full`, `going_back_on`, and those of node-redis, redis-rs and forwarded updates | [As before](final-check-scripts.md) |
| `upgrade_in_the_middle` | See below |

`one_lying_server_kills` passes unchanged, with its control, if its mock is built against the same commit's libraries.

### Slow reads after a salvage of 0.1.0's disks

In `upgrade_in_the_middle`, two members of four go back to disks of 0.1.0 from before a change, and the copy runs the salvage that `status` advises. That advice can take over a minute to appear.
In three of six runs that got so far, the 100,000 keys then could not be read within the script's 60 s. The first get of 1,000 keys took 0.6 s or timed out, and a get after a successful one took about 0.1 s or less.
In one run `status` named an unfinished write, so a writer probably has to repeat each record. With 300 s, which is a looser limit, every key was right. One such run took 162 s in all, and one of 0.4.0 took 165 s.
