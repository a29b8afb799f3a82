# The seeds that stalled

Sweeps of 0.4.0 (ee12be62) left 33 failing seeds, and [earlier ones](simulator-on-ballots.md#what-fails) five more. None lost a write or gave a wrong answer.
A seed's schedule changes with the code, so none of them can be replayed on a fix. Each cause therefore has a directed test.

## How they were traced

A copy of ee12be62 was made to print, at its first failure, every pass with its peers' stances, and the evidence of each lookup. That showed the stalled merges at a glance. Missed deadlines took the trace of packets.
For twelve seeds, an earlier experiment had let stalled replicas take any horizon that had truly been certified, and all twelve then passed.
That was a wrong guess for 6006513, which passed only because its schedule changed. In the other eleven, the printout shows a member that can't count for its horizon.

## The causes

Seeds from 6000000 on ran with `--eras`, as did 200896.

| Seeds | Cause | Fix | Directed test |
|---|---|---|---|
| 5000466, 5003264, 5007115, 5009808, 5023221, 5027286, 6000028, 6001251, 6001304, 6005269, 6006330, 402923 | After a change of the map, at most f members had a horizon or a head start | [Certificates carry their scopes, and former maps are kept](bugs/horizon-outlives-its-proof.md) | `passes/scopes.rs`, `horizon-of-a-group-that-has-left` |
| 5005910, 5017904 | A damaged newcomer was in an era that the old group had not heard of | [It tells that group](bugs/newcomer-is-ahead-of-the-old-group.md) | `newcomer-is-an-era-ahead` |
| 6003462 | A lost disk lacked a restore that had come with moved slots | [It takes one that f+1 peers show](bugs/merges-stall-around-a-move.md) | `a_lost_disk_merges_slots_whose_restore_was_unfinished_when_they_moved` |
| 6003457 | A lost disk waited for a writer, beside a liar that never voted | [It waits only if 2f+1 vote](bugs/lost-disks-wait-beside-merging-liars.md) | `a_lost_disk_waits_for_no_writer_while_too_few_vote` |
| 5005077 | The same, beside a liar that voted and turned clients away | [It stops waiting once writers have tried](bugs/lost-disk-waits-for-a-writer-that-needs-it.md) | `a_lost_disk_stops_waiting_for_a_writer_that_tries_in_vain` |
| 5028519 | Members did not drop a dead key once the slots that held it back had gone | [They look again](bugs/drop-is-forgotten-after-a-move.md) | `key-dies-beside-leftovers` |
| 5013492 | A lookup never asked a needed member again after its session had closed, and waited 96 s | [It asks in the next session](bugs/lost-disks-wait-beside-merging-liars.md) | `a_lookup_asks_a_member_again_whose_session_has_ended` |
| 5008184 | Ledgers filled the room for staged writes | [They don't count](bugs/ledgers-crowd-out-writes.md) | `a_ledger_on_its_way_to_the_disk_takes_no_room_from_a_write` |
| 5023001, 6000829, 6002043, 403061 | A call in doubt repeated a read that was always declined | [It repeats that alone](bugs/call-in-doubt-holds-its-key.md) | `a_call_whose_trail_is_gone_ends_though_members_decline_a_read_beside_another_request` |
| 6006513 | The simulated operator repeated an emergency before each request for status. A busy replica refused all 123, so the change was never settled | The operator asks first | None. The system was right |
| 6008810 | A key's last copy was unreadable, beside a lost disk and a liar. The replica rightly named two members as lost. The check had not counted a lost disk that votes in other namespaces | The check has counted it since 8dcf4a46 | `a_lost_disk_beside_an_unreadable_last_copy_asks_for_a_salvage` |
| 6005654 | Two members were unmerged in another namespace, and the liar showed a ceiling that nobody could verify | **None.** `status` now names the liar, as `unverified` | `known_issue_a_liar_stalls_a_merge_from_everyone_with_a_made_up_ceiling` |
| 6003326 | In another namespace, a liar held a dead write. One member was lost, and another rebooted below the horizon | **None.** `status` now names the key, as `disputed` | `known_issue_a_liar_beside_a_lost_disk_stalls_a_merge_with_a_dead_write` |
| 5023210, 6006649 | Members had room for only one or two writes or prepares, and each for different ones. Calls went on, with pauses of seconds, and one missed its deadline | **None** | `known_issue_a_write_that_peers_had_no_room_for_keeps_a_table_full` shows one such pause |
| 6000207, 6000521, 6001799, 6001827, 6008198, 409120 | Runs at f = 3 used up their steps. The first five pass with more | **None** | None. Nothing was seen to stall |
| 302028, 200896 | They pass on ee12be62, so they were not traced again | | |

## What stays

**A liar can hold up a merge that needs it.** In 6005654 and 6003326 fewer than 2f+1 honest members voted in the namespace. One member's ceiling may be the only trace of a promise, and one member's write the last copy of a saved one, so the merge may ignore neither.
`declare` ends both waits. The simulated operator does not use it there, so such seeds still fail.

**Steps.** Three of the six were counted by kind. Deliveries were 19 to 30% of the steps, servers' polls 40 to 43%, commits and checks 7 to 19%, and timers that had been replaced 10 to 23%. Nothing spins.
Ten members that pull from each other every 20 ms take over 100,000 steps a second, and the limit is the same as for four. Not counting replaced timers would only be a higher limit, so it was left alone.

**Tiny tables.** Offering a full table's writes to a writer at once was tried, and taken out. A write that too few have accepted is no key's current candidate, so the writer finds nothing to decide.

## Changes to the simulator

No check, plan or limit changed. Three of its actors did.

| Actor | Was wrong because | Now |
|---|---|---|
| The operator | It never got a busy replica's status during an emergency | It asks before it repeats the emergency |
| The operator | During a switch it salvaged no server while any group lacked honest copies, even one that merges only from its own | Other groups matter only for a server that gains slots |
| The owner | It slept for up to two seconds whenever it found a re-encryption still running, so 295 keys took 118 s | It sleeps only to wait or to retry |

## New sweeps

Eight busy cores ran about five seeds a second. To find more in that time, most sweeps used a *harder* plan, which is not in the code: f = 1, one or two groups, one to four changes of the map, a short grace and at least four faults.

| Code | Plan | Seeds | Ran | Failed |
|---|---|---|---|---|
| bd6f5267 | Usual, with and without `--eras` | From 8000000 and from 8100000 | Some thousands each, stopped uncounted | None |
| bd6f5267 | Harder | 9100000..9108500 | 8,500 | 9100974, 9107365 |
| bd6f5267 | Harder, `--eras` | 9200000..9204000 | 4,000 | 9200261, 9201817, 9202323 |
| Drafts of 86d4a52f | Harder | 9110000..9112000, and 9210000..9210500 with `--eras` | 2,500 | None |
| 86d4a52f | Harder | 9120000..9124500, and 9220000..9221000 with `--eras` | 5,500 | 9120145 |
| 86d4a52f | Usual, `--eras` | 0..1200 | 1,200 | 899 |
| 13277271, before its last changes to `status` and to two other parts of the client | Usual | 0..2600, and 0..1200 with `--eras` | 3,800 | None |
| The same | Usual | 9330000..9334500 | 4,500 | 9333123 |
| The same | Harder, `--eras` | 9230000..9232000 | 2,000 | 9230152, 9231052 |
| 85e177fd with the fix for 445 | Harder, `--eras` | 9240000..9246000 | 6,000 | None |
| b1c2ed51 | Usual | 0..2600, and 0..1200 with `--eras` | 3,800 | None |

That is far too few to show a rate, and large sweeps will still have failures.

| Seed | Cause | Fix |
|---|---|---|
| 9107365, 9201817 | A newcomer had a ceiling, or a restore, that the old group lacked | [Fixed](bugs/newcomer-is-ahead-of-the-old-group.md) |
| 9202323 | One member had not dropped two dead keys after a move, probably for the same reason as in 5028519 | [Fixed](bugs/drop-is-forgotten-after-a-move.md), if so |
| 899 | A damaged disk had a top above every ceiling | [Fixed](bugs/top-above-every-ceiling-stalls-a-merge.md) |
| 445 | A group switched before its restore was complete | [Fixed](bugs/switch-during-a-restore-stalls.md) |
| 841 | The checker of transactions ran out of steps on a serializable history | [Fixed](bugs/checker-gives-up-after-a-restore.md) |
| 9120145 | An heir got no answer during a change | [Fixed](bugs/salvage-stalls-during-a-change.md) |
| 9100974 | The simulated operator withheld a safe salvage | Changed, as above |
| 9200261 | Members refused a transaction's prepares as busy, as in 6006649 | None |
| 9231052 | A swapped-in member could not verify a liar's ceiling in another namespace, as in 6005654. That liar was helping its peers by then, so an honest member might come to the same state. Why its signer had no warrant is not known. `status` named that member in the wait, but gave the cause of another set of slots | None |
| 9333123 | A swap under a kept promise ended as unknown, with no fault. It needed the header of a rival's write that was 3.5 s old. By a reading of the code, a header is kept only if its top is replaced before the watermark passes it. That takes a lag below a kept promise's 4 s, and the real one is 10 s | None |
| 9230152 | The check `Ballots` failed. Two honest servers' clocks were ahead when an era began, so their minimum ballots were too, and a client rightly passed them. The check accounts only for clients' clocks | None. The check is unchanged |

Eleven of the 13 mutants in `mutants/successors.toml` were applied to the source in two batches, and each one's own test failed. The other two undo fixes whose schedules had failed before them.
