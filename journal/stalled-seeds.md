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

## What stayed

[A larger sweep](#a-larger-sweep) came back to these.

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

## A larger sweep

Of the first 93,000 seeds from 10000000 on f9761dba, six failed, and ten of 23,000 with `--eras`. The two that failed a check of safety were the simulator's own faults.

| Seeds | Cause | Fix | Directed test |
|---|---|---|---|
| 10006044, 10041702, 10051307 | One restored copy had a horizon that nothing backed | [Fixed](bugs/one-copys-horizon-hides-absent-keys.md), but 10051307 then waits for a slow clock | `one-copy-has-a-ripe-horizon` |
| 10016316 | Damage took the proof of a ceiling | [Fixed](bugs/ceiling-outlives-its-proof.md) | `ceiling-outlives-its-charter` |
| 10041902 | The old group's voters gave a newcomer no candidate | [Fixed](bugs/leavers-horizon-stalls-a-newcomer.md) | `a_newcomer_asks_everyone_if_the_old_groups_voters_cannot_agree` |
| 10038550, `Durable` | The simulator plants an earlier release's records with no commit. It then rolled a disk back to before them, and the marker rightly matched | It forgets the disks that have the same last commit. No real disk changes without one | `rollback-just-after-the-upgrade` |
| 10061912, `Linearizable` | A put ran through two restores. The checker left it out of the last history, because a dead write of its value had been in the one before | Each restore starts only from the decided values, as the first always did | `put-outlives-two-restores` |
| 10057149 | A lost disk and an unreadable top, beside a liar. `status` advised a salvage, which the simulated operator withheld | It salvages if an honest peer has each unreadable top, or a later one. That also makes "safety only" rarer | None. The seed passes by that salvage |
| 10086823 | No member had the header of a rival's write that was 3 s old | [Probably fixed](bugs/header-leaves-with-its-top.md). The seed passes, but its schedule may have changed | `update-outlives-its-rivals` |
| 10080736 | One member was dead, another could not read a top, and a third had only a later, undecided write. That was 0.3 ms later, and an unreadable top's ballot is known only to about a second. So, by a reading of the code, no candidate is current | [Fixed later](bugs/unreadable-top-hides-its-child.md) | `an_unreadable_top_under_an_unfinished_write_blocks_no_key` |
| 10092835 | Two members held a certificate whose horizon their ledgers lacked | [Fixed](bugs/certificate-outruns-its-ledger.md) | `a_certificate_that_is_ahead_of_its_ledger_raises_the_horizon` |
| 10112611, 10114791 | Not traced. They missed a deadline with room for one open write | They pass now, perhaps only by a changed schedule | None |
| 10096869 | A newcomer's own restore voided the old group's horizon | [Fixed](bugs/restore-voids-the-old-groups-horizon.md) | `a_restored_newcomer_merges_from_a_group_whose_horizon_is_older_than_the_restore` |

With these fixes, 31000000..31003000 passed, and 30000000..30001000 with `--eras`. That is too few to show a lower rate.

### The rest of that sweep

It went on to 133,000 seeds, of which 12 failed, and 33,000 with `--eras`, of which 15 did. The seeds from 10180000 on ran on 99362791.

| Seeds | Cause | Fix |
|---|---|---|
| 10123345, 10124365, 10142384, `Durable` | The simulator's rollback to before its planted records, as in 10038550. On f9761dba each passes once those disks have the records too, with no other change | The same |
| 10141825 with `--eras`, `Horizon`, and 10221021 on later code | Two of three honest copies counted as lost, so only one had a say in a restore's floor. `quorate restore` refuses a group in that state, and the simulated operator does not | The operator signs the lowest floor there, which `floor-of-the-only-copy` shows. The check is unchanged. Letting it take such a floor from members that don't vote was tried, and failed: a salvaged member votes below it. The command looks before it takes its inventory, so members that become lost in between are not ruled out |
| 10091610 with `--eras` | Nothing stalled. The simulated owner re-encrypts one key at a time, and two rotations of 261 keys took over 50 s each | None |
| 10111231 with `--eras` | Each member had room for two prepares, and each held different ones. Beside a silent liar every call needed all three | **None.** The real bound is 131,072 |
| 10131719 with `--eras`, 10182446 | Not traced to the end. They missed a deadline with room for two prepares, and for one open write. In the first, promises were preempted for 30 s and nothing was written | **None** |
| 10136473 with `--eras` | A group switched twice before its restore was complete. The first newcomers' watermarks stayed below the floor, so one honest watermark was left, and the liar disputed a key | **None.** It is [a dispute](#no-rule-can-end-a-dispute) that takes no lost disk |
| 10147711 | No liar. A hostile owner's rival charter voided a ceiling's signer. One newcomer had that ceiling, probably on the word of f+1 old members, and no warrant for it. Its three peers were merging, and called it `unverified`. That may also explain 9231052 | **None.** To them it is a made-up ceiling, as in 6005654 |
| 10141109 with `--eras` | A liar's ceiling in a hostile namespace, as in 6005654 | **None** |
| 10164545, and 10181530 with `--eras` | Not traced. `status` calls only liars `unverified`, in the hostile namespace | **None** |
| 10189113 | A member could not read a copy that only a liar had too. As in 10080736 no candidate was current, and here every `status` asks for a writer | **None** |
| 10162702, and 10116667 with `--eras` | Not traced. An outcome was unknown, as in 10086823 | They pass now, perhaps only by a changed schedule |

### The other changes to the simulator

| Part | Was wrong because | Now |
|---|---|---|
| `Ballots` | It forgot every lead in a new era, though an honest server carries one as far as its own clock | A lead counts if an honest server has shown it, and both that server's clock and an earlier era's ceilings had reached it. `fast-servers-carry-a-lead` fails the old check |
| `Drained` | A liar's incarnations can come faster than commits end | Beside liars, a replica passes the first half once it has begun two more commits and holds at most two incarnations for each liar. All must still be gone once the liars stop. `liar-churns-under-slow-commits` fails the old check, and crowds of puts have their slow commits back |
| The calm's three pauses | Each lasted four of the *storm's* longest delays, up to 20 s, although no packet of the calm has those. The idle members' steps counted toward the limit, and four of the six runs above ran out in the last pause | Each lasts until the storm's last packet can have come, and four of the calm's delays. The system gets less time, and the limit and the count are the same. The four longest of about 100 runs at f = 3 took 7 to 41% fewer steps, and at most 2.3 million |
| The operator | It never followed `status` on a disputed key | It declares the liars if `status` names one of them there. It still ignores `unverified`, so that an honest member in that state fails a seed |

### No rule can end a dispute

Let member 3 have lost its disk, and member 0 have lagged. Member 1 holds a write, and member 2 lacks it. Both show a watermark above it, and there is a horizon that 1, 2 and 3 endorsed.
If 1 lies, the key was deleted and dropped, and taking the write brings it back. If 2 lies, the write was saved on 1, 2 and 3, and leaving it loses it. Members 0 and 3 see the same in both cases, and each has only one liar and one lost disk.

So the merge must wait. `status` now names the members on both sides, and `a_merge_names_a_key_on_which_members_cannot_agree` declares each in turn and gets each result.
It also gives a waiting merge's cause before any other of that namespace, which `merge-waits-beside-an-unclaimed-watermark` shows. A merge of a namespace's register counts as the namespace's, which no test shows.

### Slow calls under tiny tables

In about 1,300 runs with room for one open write or two prepares, 15 had a wait of over 8 s, and none failed. Three were traced.

| Cause | Fix |
|---|---|
| A full table looked up its chosen writes too seldom | [Fixed](bugs/full-table-backs-off.md) |
| A call in doubt had failed so often that its pause before a retry passed its deadline. The same client's next call of that key waited 20 s behind it | [Fixed later](bugs/pause-passes-the-deadline.md) |
| A transaction's keys took turns in the table, while the horizon passed each attempt within a second | None. It takes a grace of under a second |

## All the sweeps from seed 10000000

| Code | Seeds | Failed | With `--eras` | Failed |
|---|---|---|---|---|
| f9761dba | 133,000 | 12 | 33,000 | 15 |
| 99362791 | 28,000 | 2 | 8,000 | 1 |
| a583df2d | 39,000 | 3 | 9,000 | 1 |
| c3ae0873, with narrower excuses | 30,000 | 6 | 8,000 | 8 |

Eleven of the 48 failed a check of safety. One was [a bug of the product](bugs/lookup-takes-back-a-listed-write.md). Nine were traced to the simulator, and 10281874 has the same message as two of those.

Two excuses are new. Declaring a disputed liar hides the open bug "Stalled merges" from seeds. A call whose write is below a ripe horizon may end as forgotten, which covers the state in which `--eras` seed 968 failed on 0f8d406f.

Nobody has traced 10202165 and 10205530 on a583df2d. The stalls on c3ae0873 are partly traced below. Those are 10252136, 10254185, 10262243, 10267558, 10274431 and 10279578, and with `--eras` 10271276, 10271337, 10271599, 10276714 and 10281924.
In three of them an audit ran out of time behind other transactions, which may be a regression. In two a reader waited for a writer, which the simulator has only just begun to check.

## The sweep from seed 10300000

Of 118,000 seeds 26 failed, and 10 of 30,000 with `--eras`. In 18 a merge did not end, and in 11 a reader waited for a writer. **No fix of a stall was attempted.**

`--eras` seed 10311753 failed `AtMostOnce` on the value of a swap that had succeeded. Its client had merged it with later calls, so no write ended with it. The key's group was restored, which left such writes open.
Then the other group was restored. The checker kept the key's history, but reset its open values to the decided ones, and so refused the value when a write that carried it was decided again. The fault is the checker's, and [is fixed](bugs/checker-forgets-a-spared-keys-open-values.md).

The table has what the traces of some stalls show. Seeds below 10300000 ran on c3ae0873. No experiment has confirmed any of it.

| Seeds | What the trace shows |
|---|---|
| 10254185 | Members had room for one open write. Two held one key's, and two held another's, so each pair refused the other key's prepares as busy. The live call's prepares were not urgent, and nothing was written for 45 s. Seed 154 with eras did the same at `425d66fd`. Members offered both keys to that call's client 250 times, and its deciding writes seem to have queued behind its ordinary calls. A schedule has since confirmed that this stalls, and [it is fixed](bugs/deciding-write-queues-behind-an-ordinary-call.md) |
| 10252136, 10279578 | Members had room for three open writes and two prepares, or for one open write. The audit's writes came up to 16 s apart. Whether that is a regression is not known |
| 10262243, 10267558, 10300834, 10314495, 10317020, 10325507, 10350619 | A switch or a voter's merge came soon after the write, and left copies in place of votes. They look like [the lost vote](bugs/switch-discards-votes.md#what-stays-open), but the check is meant to excuse a voter's reboot. In 10267558 the third accept came after another voter had rebooted. In 10317020 a newcomer stored the write as final, and later as a copy |
| 10337703, 10355973, and 10271276, 10276714 and 10281924 with `--eras` | `status` calls a liar `unverified` in the hostile namespace. In the last three its ceiling is in an era that honest members lack, and in 10271276 it alone is in a restore that the operator did sign |
| 10380134 | Beside a dead member, newcomers call an old member `unverified` that is no liar. Why is not known |
| 10274431, 10323953, 10355581, 10370401, and 10301346 with `--eras` | Merges around a switch wait for each other. `status` gives mostly `following` and `comparing`, which name no cause |
| 10271337 and 10271599, with `--eras` | A copied top from before a restore stayed undecided, and `status` names its key. Why no writer decided it is not known |

## The sweep from seed 57000000

These ran after [the fixes of an absent key's horizon](bugs/erasure-outruns-its-horizon.md), and before restores closed a namespace. The last three rows also had the fixes of restored locks and of uncounted lies.

| Seeds | Failed |
|---|---|
| 12,000 from 57000000 | 57000440 and 57011153, in which merges did not end. 57002458, in which a reader waited for a writer. 57004580, in which the bank's last audit met locks |
| 4,000 from 57100000, with `--eras` | 57100309, in which an era was not completed |
| 3,000 from 57200000 | None |
| 30,000 from 57300000, with `--model` | None |

All five are stalls, and fail with the same message on 0.4.1. None was traced.

## Seed 217 with `--eras`, on 662177c6

It was traced and not fixed. After two restores, one member was lost, and another had yet to end its comparison in the hostile namespace. A liar showed a copy of an old write there, of a key that both honest voters lacked.
"Absent" was current. But one honest voter held it as final and the other only as accepted, so it was not decided, and that namespace has no writer to decide it. The lost member waited for that key, and stayed lost in the other namespace too.

It is another way in which [a liar holds up a merge that needs it](#what-stayed). `status` names the key on the voter, but gives only `following`, with no member, on the lost one.

## After the first speed work, on 7c3905dd

No run was unsafe. Ten of 37,000 new seeds stalled, which is about the rate of before. None was traced. The eight without `--eras` pass on 09ab3499, which proves little, since any change of timing gives a seed another history.

| Seeds | Stalled |
|---|---|
| 30,000 from 70000000 | 70006008 and 70006655, where the group was unsettled just after a rebuild; 70010311, a deadline; 70014342, a rebuild; 70024333 and 70027720, a reader that needed a writer; 70025545, a merge; 70029173, convergence |
| 7,000 from 71000000, with `--eras` | 71000464, an era; 71005780, a merge |

## Seed 1377, on a draft of the fixes of doubted keys

Five more bytes in a waiting replica's status gave it another history, in which it used up its steps. Nothing stalled. It has f = 3, twenty servers and a liar that keeps taking incarnations, and its users were idle for 8 s of the calm.
Much of the traffic was the simulator's own. Its operator answered the liar's endless wait by declaring the liars and ending that ten times a second, and every pair of members passed each of those facts on. Members also redialled a liar that denied them within a millisecond, where the real network backs off to half a second.
So it is one more of [the runs that run out of steps](#what-stayed), and neither the limit nor those actors were changed. The status now has one enum in place of the draft's three fields, and so its old length. That hides this history again, and mends nothing.

## The sweep from seed 80000000

On 4400d14c no run was unsafe. Of 30,000 seeds four stalled, and none of 8,000 with `--eras` from 81000000. In 80002786 and 80028675 a reader needed a writer, in 80012508 an audit ran out of time, and in 80014059 a merge did not end. They were traced later:

| Seed | What the trace shows |
|---|---|
| 80028675 | A voter rebooted 0.9 ms after its accept, during a switch and before the third member's accept. Its merge made that accept a copy. It is [the lost vote](bugs/restart-forgets-what-is-final.md#what-stays-open). The check counts that voter since the certificate came after the reboot |
| 80002786 | A voter rebooted 0.1 s after its accept, while voters' passes were held up, and two servers were then replaced. Two members had stored the write as final, and stored it again as a copy, probably because the operator had declared the liar. A merge under an override does not trust its own final top. Why the check counts that voter is not known |
| 80014059 | A newcomer calls the liar `unverified` in the hostile namespace, as in 6005654. The three members that stay wait for each other and for it |
| 80012508 | Members had room for one open write. It was not traced further |

The simulator has no gateways, so no sweep covers [a hot key's plain write with consent](hot-writes.md).

## The sweeps of 0.5.0

Both ran to their end on 0bdc85c1, and no run failed a check of safety. Each failure was replayed with `--trace`. No fix was tried, so every cause below comes from a trace and a reading of the code.

| Seeds | Ran | Failed | Lost too many disks, and checked only safety |
|---|---|---|---|
| 100000000..100100000 | 100,000 | 13 | 2,667 |
| 101000000..101025000, with `--eras` | 25,000 | 10 | 909 |

That is one in 5,400, where the sweep from 10300000 had one in 4,200. So few failures don't show that the rate has fallen.
In 17 a merge did not end, and five of those used up their steps while they stood still. In three the bank's last audit missed its deadline, in two a reader needed a writer, and one rebuild was given up at once.

| Cause | Seeds | Whose fault | Known before |
|---|---|---|---|
| A merge needs a liar that the checker leaves lying | 9 | The checker's excuse misses a limit of the protocol | The limit, as "Stalled merges" |
| One voter holds a write in a namespace with a revoked writer | 5 | The product's | Only beside a member that is down, as "Ended thieves" |
| Room for one open write | 3 | The product's, under tiny bounds | Yes |
| An unreadable top that no honest peer has | 2 | The product's | As 10189113 and 10080736 |
| A lost vote | 2 | The product's | Yes |
| An honest member's ceiling that its peers can't verify | 1 | The product's | As 10147711 |
| The calm wipes a disk beside a damaged one | 1 | The checker's | No |

| Seed | What the trace shows |
|---|---|
| 101009179 | Most of the old group has not merged the hostile namespace, and a liar shows a made-up ceiling and horizon there |
| 101013796 | Two old members rebooted in a switch. The liar alone is in the hostile namespace's next era |
| 100094783 | The same era, beside three honest members that are still merging that namespace |
| 101016653 | One old member has not merged the hostile namespace, and the liar alone has its highest ceiling |
| 101014219 | Three honest members are merging the hostile namespace after a restore. The wiped liar ignores that restore |
| 101003278 | A swapped-in member can't decide a hostile write. One peer accepted it, one has a copy, and the liar hides it. The liar stopped helping once that member voted |
| 101024016 | A swapped-in member needs three voters in the hostile namespace, and the liar refuses its requests |
| 101012102 | At f = 3, only six honest old members vote in the first namespace. A seventh counts for the checker because it is adopting |
| 101014163 | A group is drained while one member has not merged the first namespace. The liar refuses the newcomers' requests |
| 100064780 | No liar. One old member's disk is lost, and one voter alone holds a write. The newcomer fetches it every 2 s and never copies it |
| 100038428, 100041562, 101017783 | The same, but the member that does not vote is a liar |
| 100091721 | The same, but a lost disk fetches the write, and the voter that holds it is a liar |
| 100007376, 100043819, 100075594 | Members had room for one open write, and often refused the audit as busy. They were not traced further |
| 100003584 | A wiped member copied an unfinished put of 0.3.0, and then could not read it. The writer needs that member's promise, and its reads there are declined |
| 100085870 | A member can't read an old top, and shows a bound above its two honest peers' newer write. The liar does not vote, and the writer's reads are declined |
| 100019198 | One of a write's three voters was replaced. Its successor stored the write as final, and then as a copy under an override, as in 80002786 |
| 100087049 | Two of a write's three voters were replaced, and one successor has only a copy |
| 100014945 | No liar, f = 2, and one wiped disk. After rival charters, two members have a ceiling that the others never take. Why no warrant covers it is not known |
| 101010269 | The calm wiped a disk, and the checker at once counted two as lost. The other probably had an unreadable top in the hostile namespace, which `is_settled` ignores and `count_losses` does not |

### The commonest: a liar is needed, and the checker does not see it

A merge counts 2f+1 members that vote *in that namespace*, or else every member. `Session::cover` counts none whose ceiling is above the replica's own, and a ceiling is taken only with its proof.
So once an honest member is unmerged in a namespace, a liar can stall it by silence or by a ceiling. That holds up the whole change, since `adopt` waits for every namespace, and `hides_a_loss` keeps a swapped-in member adopting.

The checker means to excuse this, by having such liars help. But `needed_liars` asks `Server::votes`, which sees only the first namespace's keys that the server owns now, and counts any voter that is adopting.
Seven of the nine are in the hostile namespace, one has an adopting member, and one a member whose keys are leaving.

`needed_liars` could count the voters of each namespace and set of slots. That would widen an excuse, and might hide stalls that an honest member can cause too, so it needs a second reader.
In the product, `declare` is the way out. [The rules that would end such a wait](bugs/ceiling-outlives-its-proof.md) lost, since a silent liar stalls the same merge.

### The commonest in the product: a write that is neither copied nor passed

In all five seeds the hostile owner had revoked a writer. One of just 2f+1 voters holds an unfinished write, so no lower candidate is current. The merge fetches that write again and again, and never stores it.
The trace does not print signers. But that is what `is_backed` does with a revoked writer's write that fewer than f+1 members back, and the namespace has no writer to pass it.

`is_backed` counts a peer that does not vote as a backer. But `Lookup::judge` hears such peers only if there is no candidate, or an orphan, and an unbacked write is neither. In 100064780 the lost member even showed a copy of it.
**The likely cure** is to ask everyone also when a stalled merge's only candidates are unbacked. That needs a check against planted writes, and a directed test. It would not end 100091721, where the member that does not vote is the one that merges. [It was built later](bugs/unbacked-write-stalls-a-newcomer.md).

## More seeds of 0.5.0, traced for 0.5.1

These were replayed with `--trace` on the release. The causes come from the traces and a reading of the code.

| Seeds | What the trace shows | Outcome |
|---|---|---|
| 771000177 | No liar. One voter holds the hostile namespace's writes, and the fourth member is merging. The newcomer fetches them for ever | [Cured](bugs/unbacked-write-stalls-a-newcomer.md), by a directed test |
| 910000907 | The calm's wipe counted as one loss too many, as in 101010269 | The checker now ignores another namespace's unreadable tops in a rebuild after the faults. That narrows an excuse, since the rebuild must end |
| 910000600 | No liar. At the switch two newcomers each had no answer from one of a saved write's voters, and copied it as undecided. A third had lost its disk, which left one final copy | The lost vote. Any writer ends it |
| 772003297 and 772003699, with `--eras` | An old member has not merged the hostile namespace, and the liar is `unverified` there | "Stalled merges". `status` names the liar |
| 772002373, with `--eras` | After a restore all four members merge, so each needs the liar. It ignores the hostile namespace's restore, and shows a thief's write in the other | The same. But `status` gives `comparing` and `undecided`, and lists the liar only among three missing members |
| 100043819, 100075594 | There is room for one open write. Writes that a liar's hollow vote saved fill two members' tables. The audit's attempt has the turns of those keys, and waits for one more key, which the full members refuse. The deciding writes wait behind the attempt | None. It is [the deciding write that queues](bugs/deciding-write-queues-behind-an-ordinary-call.md), behind a transaction. At the real bound, attempts must hold all of 500,000 undecided keys |
| 100007376, and 772001744 with `--eras` | There is room for one open write. The audit goes on writing, but most of its prepares are refused as busy | None |

Two wrong guesses on 100043819 were that a refused batch kept the client's window full, and that the client's small room for replies made two calls evict each other's answers.
Both seeds also have no room to tally receipts, so the writer's forwarded votes could not make those writes final.

934000030 passes on 0.5.0 and on the one later build that was at hand, so it was not traced.

**Two issues after faults were read again, and stay.** An unreadable top that no running peer has may be a write that was saved on that member, the one that is down, and a liar. A get can then give no answer, and only a second copy of every open write would help.
The lost vote still takes [a third round](bugs/restart-forgets-what-is-final.md#what-stays-open).

## The sweep from seed 1310000000

On 299043c9, four of the first 25,000 seeds failed, and five of 12,000 from 1311000000 with `--eras`. None was unsafe. Each stalled merge was replayed on that commit with only the members' and the simulator's fixes added, whose report [says which command ends it](../crates/quorate-lab/SIMULATOR.md#the-checks).

| Seed | What the trace shows | It ends by |
|---|---|---|
| 1311003114, with `--eras` | A swapped-in member needs the liar, which alone is in the hostile namespace's next era | Declaring the liar, which `status` calls `unverified` |
| 1310005638 | An old member rebooted and has not merged the hostile namespace, so four newcomers need the liar there | The same |
| 1311007207 and 1311010715, with `--eras` | The same, but three old members have not merged that namespace | The same |
| 1311011819, with `--eras` | At f = 3, twenty servers used up the run's steps within a second of the last rotation's start. It was not replayed on the fixes | Nothing was seen to stall |
| 1310018265 | One voter holds a revoked writer's write in the hostile namespace, and the liar does not vote | Itself, with [the fix](bugs/unbacked-write-stalls-a-newcomer.md) |
| 1311005894, with `--eras` | After a restore one member has two of a thief's writes, below the others' watermarks. Two merges excuse each in turn. But they have room for one hint and a page has both keys, so the listing goes back to that page for ever | **Nothing.** `status` names only honest members. It takes a page with more such keys than there is room for hints, and the real room is 65,536. A page could be limited to that room, which would change the history of every seed with a small one |
| 1310024366 | No liar. One of a saved write's three voters is cut off from the switch until just after the newcomers' wait, while voters' passes are held up. Three newcomers copy the write as undecided, and a reader waits. It is [the lost vote](bugs/switch-discards-votes.md#what-stays-open), and was not replayed | A writer, as the reader's error says |
| 1310008795 | The liar's hollow votes keep four keys undecided, and a writer repeats them without end. A swapped-in member has room for one hint, its sessions close every second, and its watermark stays at zero. Which of those bounds holds it was not found | Declaring the liar. `status` gives `undecided`, and lists the liar among three missing members |

That sweep ended with five failures in 50,000 seeds, and nine in 20,000 with `--eras`. The last five were replayed on 2f81a2d8, and not traced. In 1310035593 a reader needs a writer.
1311012216, 1311018129, 1311018140 and 1311018601, with `--eras`, end once the liars that `status` names are declared.
