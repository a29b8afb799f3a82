# A second reading of the tests that 0.4.0 changed

A fault test's limits, timing, workload and seed are never changed to make it pass. A reviewer, a model that wrote none of the changes, read every test, oracle, script and mutant that
was changed or removed between 0.3.0 (`9b5a03a`) and `3512c00`. Changes that only follow a renamed type or helper have no row.

Where the product no longer meets an old limit, that limit is back as a `known_issue` test. Each is expected to fail, and stands beside a test that passes.

## Looser, and repaired

| Test | What had changed | Now |
|---|---|---|
| `puts_at_five_times_capacity…` | Both the load and the goodput fell by a third | It has the old load of 3,750 puts a second. The old goodput is a known issue |
| `a_burst_that_fits_its_deadline…` | 2,250 puts became 1,350, though 1,500 would be as much work | 2,250 is a known issue. Neither size may leave an outcome unknown |
| `a_put_in_doubt_is_not_sent_again…` | Its wait of 15 s became 25 s | 15 s is a known issue |
| `a_large_value_that_is_arriving…` | Its wait of 1 s became 3 s | Its author had kept 1 s as a known issue |
| `fill` in `space.rs` | It took a jam for a refusal, in all three tests of full disks | It is strict again. Only the test of eviction ever jammed, so that passes with one put at a time. The known issue runs it with the old ten and then with fifty, and checks the eviction each time |
| `a_quota_refuses_growth…`, and the probes in `a_quota_spreads…` | Ten puts fit where nine had | Nine is a known issue |
| `from_afar_flapping_liars_cost_no_round_trip` | Two round trips became three, and four at p99 | Two is a known issue |
| `nearby_slow_liars…` | Its bounds of 10 and 7 requests became 11.4 and 8 | The 7 is back, since that figure is 5.6. The other is 10.9, so 10 is a known issue |
| The schedule `put-with-a-slow-clock` | It gave the put 3 s more | The old timing is a known issue |
| `a_key_that_was_removed_after_an_unknown_put…` | Its update always deleted, where it had kept an absent key | The old update is a known issue, since the key comes back |
| Twelve schedules and a known issue that leave a put on one server | The put was now chosen by a quorum first, so the unsaved record that they are about was gone. They passed, and their text had not changed | They leave a put of an earlier release, and check that it was stored |
| `it_keeps_the_mark…`, and the mutant `update-drops-the-mark` | Both were deleted, though expiry and backups still rely on marks | `an_update_keeps_the_mark…` is new, and the mutant is back |
| `a_snapshot_takes_no_pass_around…` | It was unchanged, but snapshots had left the code that its mutant breaks | The same scenario also runs on a reader's transaction, which still uses that code |

On a busy machine, bursts of ten jammed the disks in none of 21 runs, those of fifty in both of two, and those of 150 in one of two. The change's author had seen ten do so in two of five. The known issue showed in five of five runs, which took 58 to 137 s.
An earlier warning of a shortage would only move the size of burst that jams, so it was not built.

## As strict, or stricter

| Test | Why |
|---|---|
| `reads_go_on_with_most_disks_full…` | Proposals leave garbage, so compaction freed room after the one ballast. The disks are now kept full, and every read is still checked |
| `a_peers_segment_never_helps…` | Its fillers only sealed a segment, which it now does directly |
| `a_retired_segment_that_is_put_back…` | Its set-up raced with compaction. The fault and the verdict are the same |
| `large_updates_that_wait_for_their_turns…` | The small put needs a prepare now, so only the large ones' are lost |
| The oracle of unknown writes | Any client's write now ends any unknown one. Only the case of an update that keeps its value is gone, and it has a row above |
| The oracle of certificates | It covers puts too, and under a rotation it excuses only a thief's or an old put's record |
| The calm's "unknown puts are finished", `unknown-put-is-finished`, and the bound on puts in doubt | The table is gone. The schedule now demands the record on all four disks, and open proposals must drain |
| `unknown-put-outlives-its-rotation`, and the stage's `sign_put` where only votes matter | A put signs one batch more before the same moment |
| The overtaken pursuit, the model's puts, `hot_reads.rs` and `merging.rs` | Each keeps its scenario with a put of an earlier release. The stand-in for a new put skips a locked key, which happens in only four tests, none of them an old scenario |
| The void put, the loader's put, another client's settle, and `large_unknown_puts…` | The verdict is that a later write or settle stands, and that a put succeeds only if it is stored |
| The tests of probes in `commits`, `damage`, `passes`, `rivals` and `shares` | A prepare takes the probe's place, with the same verdict. The rule for a put's counter and its test are gone together |
| `lines.rs` | The rivals answer notices, where they were of an old release. The times are the same, and a forged put is now refused |
| The partial delete | It must delete nothing, where it might end as unknown |
| The bank's multi-get | It is one atomic read in the history, where only tears were looked for |
| The tests of old peers, outdated clients and upgraded servers, and two scripts with 0.2.0's programs | No such program can connect. A new test checks the refusal |
| The rotation without a sweep | It was a known issue, and no such rotation is made any more |
| A replayed ceiling | It must block nothing in every case. The README and the list of bugs still had the old exception |
| The two scripts of exports | Each is a test with a mutant |
| `reruns.rs`, `bulk.rs` and `bulk/resuming.rs` | An import stops in more cases, and each test still checks that no later write is lost. Two rotations are a case of the merged test |
| `cut_off_library_client…` | It was wrong, as [its author says](no-blind-puts.md#a-test-that-was-wrong): the put had not returned, so it overlapped the increments |
| The other two scripts of unknown puts | `an_unknown_put_undoes_no_later_command…` and `put-after-anothers-unknown-put` have their scenarios |
| The cut-off replica and the disk that 0.1.0 filled | The Rust tests expect the same failures |
| The scripts that repeat their trigger, or moved to `by-hand/` | Their sizes and verdicts are the same. CI could not fail on any of them before |
| The gateway's scripted store | It keeps a key's updates in order, as a client does. With that turned off five tests fail, each because a write is refused, and none by a lost write |
| `a_set_that_is_sent_with_quit…` and `a_set_finds_one_close…` | The earlier writes now overtake on purpose, and the last value is checked after a timeout |
| `an_overwrite_is_saved_although_a_later_one_fails` | It allows the later value only if that write's outcome is unknown |
| The gateway's refusals, failed `EXEC`s and stock frameworks | They follow the new replies, and none accepts a false answer |
| The operator's tests of overrides, offline maps, markers and restores | The map is never saved, the marker's effect is checked, and salvage has its own test |
| The three known issues of checkups, and those of forwarding and half-closed crowds | They are fixed, and pass with the same scenarios |

## Promises that were withdrawn

These tests follow a change that the manual or the changelog states. None allows a wrong answer.

| Test | What no longer holds |
|---|---|
| `a_stranded_write_is_lost…` | A put that a rotation catches ends as unknown beneath a higher record, where it succeeded |
| `a_resumed_import_stops_at_a_begun_key…` | An expiry, a settle or a rotation stops a resumed import |
| `short_pipelines_of_go_redis…` | Only a go-redis that gives its name is answered within its timeout |
| `a_liar_is_found_before_a_rotation…` | That liar is called behind, since an honest laggard looks the same. `--strict` fails |
| A proxy's held write, a Redis library's retry, and a restored group behind a cut | The threat model lists them as beyond any design. The last has a test only of its first second |

In `differential.py` the older commands now make up three in ten of the same number of commands.

## The mutants

They did not build, since `adopter-carries` called a function that had gone with blind puts. `cargo test` checks only that each edit applies, so nothing had shown that.

382 were then run: 213 against their tests, and 169 on the simulator. Those of the new register, its passes, its store and its commits were not, nor two that were added meanwhile.
The machine was too busy for every schedule to meet every mutant, which takes most of a CPU-minute each. So a script tried likely schedules first, and then seeds, on the build that `quorate-lab mutants` had made.

| Mutant | Why it escaped | Now |
|---|---|---|
| `adopter-carries` | Its schedule had lost its unsaved put | It is caught |
| `two-keys-may-change` | Its test no longer reached its code | A new test catches it |
| `snapshot-by-late-clocks` | It changed times that no longer judge deadlines | It moves the instant, and is caught |
| `snapshot-by-stale-clocks` | It made its test hang | It stops the clock only between held rounds, and is caught |
| `barrier-overtakes` | The command before the script ended too soon | Its test also puts the script behind twenty transactions, and catches it |
| `salvage-ignores-leftovers` | Its test did not check the wait | Its author had added that meanwhile, and it is caught |
| `mend-within-an-attempt` | Its rule guarded a comparison of marks. Multi-gets now compare versions, and read again after a lock | It is deleted |

`orphan-stays` escaped 600 seeds, and `a_saved_write_replaces_an_orphan_for_good` catches it. The simulator caught all its others. The last was `one-pass-from-everyone`, at seed 5353 and only by a merge that never ended, so its rule still lacks a test of safety.

Of the twenty mutants that this release had deleted, nineteen broke rules that are gone or have other mutants.

## The upgrade in the middle of a rotation

`upgrade.py --mid-rotation` waited in vain for the old segments to go. With 0.3.0 on both sides it did the same, for the 40 s that it was given, and they went at once after one more rotation.
The script only finished the interrupted rotation. That rotation's generation had begun before the upgrade, so old segments held its live records, and nothing has to move those. From 0.1.0 it had passed because that format is always rewritten.

The script now makes a whole rotation too, keeps its limit, and passed from 0.3.0. The manual had the same gap: a put that an old client signed in that generation outlives the end of its rotation. It now says to rotate again.

## The seed that did not converge

Seed 701891 passes on later builds, so its cause was written out as `known_issue_an_orphan_stays_in_a_slot_that_its_replica_was_gaining`, which fails the same check.

Two first tries converged. A member of a new group does not vote while it copies, so it replaces its orphan. So does a recovering member that hears the old owners during its merge.
It takes a member that already votes on other slots, and whose merge ends before the old owners answer. It then votes, and a voter lets no record go down.

No write is lost, and no answer is wrong. Nobody can check the orphan, so no get returns it. The replica refuses that key's writes, so they are saved on 2f+1 others. The checks of quorums count an orphan as no copy, and they held.
The key has one member fewer until that replica next merges. It also needs a record whose credential no server has. It was left open, since the new register replaces this repair.

## The switch to ballots

Two models read the changes since `cce88aa`. The author of the client's driver read the lab's clusters, the server and `transactions/cuts.rs`. A second, which wrote none of the switch, read the simulator's checks,
the commands' tests of rotations and restores, the first one's own two changes, and 24 files of hostile tests, chosen for verdicts on lost writes and wrong answers.

No mutant was run for this reading. [A third](#a-third-reading) took up what it left, and has since repaired some of the rows below.

### The simulator

| Check | What changed | Verdict |
|---|---|---|
| `Listed` | In runs that drop dead keys, it excused any key that had ever had a delete signed | Too wide. Its author has narrowed it to deletes from the last saved write up |
| `Certified` | It compared two fields that the client gives, and not the value. Any call could skip it and `Settled` by saying that it was absorbed | Loosened, and both are checked again. A later put's value is allowed, since calls merge |
| A version has one value | It went with versions, though a watch now rests on origins | It is back for origins, in runs with no thief |
| The seeds of `cargo test` | 2,000 became 1,000, and 600 with rotations became 300 | Loosened, and it hid failures: its author reports that seeds 1,000 to 2,000 do not all pass. The switch must pass the old counts |
| The excuse for `Forgotten` | It needed an honest replica's word, and liars or a short memory. It now needs a short memory, a restart or a new epoch | No reply says so any more. Liars excuse nothing now, but a restart of any server does. The schedule of a move lost its verdict, which is a known issue |
| Merges end, and replicas converge | Both get a connected writer. A merge gets it after 40 s, and its liars turn honest if it needs them | A weaker promise, which the design makes. It hides the first bug below |
| `Drained` | Liars may keep the entries of passes filled until they stop | Sound, since they can invent hints |
| The bank | It is closed in runs with room for under 16 waiters, and in those with restores | Less is covered. No seed has a transaction meet a restore |
| Calls and audits that overlap a restore | They are not judged | The manual allows old writes then. But an audit that blames an honest copy also passes |
| `Ballots` | Every minimum ballot that is shown adds 2 s, and a thief's era has no bound | Looser in long runs, since minimums now always advance |
| `PromiseKept` | It counts accepts, and no longer promises | Sound, since only an accept can choose a write |
| `Repaired`, the count of a merge's feeds, and values left behind | They watched messages that are gone | `Watermark`, `Merged`, `Chosen` and `Descent` judge states. A merge from too few peers now shows only if it misses a write |
| `Settled`, convergence, and the longest wait | A blind parent is no excuse, tops must be final, and 600 s became 120 s | Stricter |

### Looser, and repaired

| Test | What had changed | Now |
|---|---|---|
| `the_library_updates_again…` | Its own gets could decide the writes, and four accepts need no writer anyway | The writes reach two replicas, which restart, and a reader looks. It fails if no writer stays connected. 64 MiB still fills no room, which only tests in memory do |
| `disks_of_another_history…` | All four return at once | A twin returns them one by one. The old verdict, that the erased key comes back, can't hold. It must stay absent, and every later write must stand |
| `a_carry_that_lost…` | Its swap took any value | It takes only the two that were written |
| `a_burst_of_reads_of_a_large_write…` | It allowed no value at all, and half of it read a key whose lone write had been erased | The write is saved, and some values must come |
| `a_line_that_moves_all_at_once…` | It allowed none too | A promise carries no large value, so it demands none |
| `stray_replies…` | No reply reached the round, and it allowed no review | One does, and the old bounds are back |
| `tells_do_not_make…` | It asserted nothing: a lone prepare counted no review, the client was never polled, and the prepare was still in its column | A burst costs exactly one. The old verdict is a known issue |
| `a_read_drops_the_values…` | It kept one to four values | Exactly four, as before |

### What the strict forms found

- **Repair of a saved write can need a writer.** The lab's `a_follower_in_mid_pass…` leaves two members up that it used to kill. With one of them killed until the peer was rolled back, the follower did not get its keys within 60 s, in four of four runs.
  The log of one named an unfinished write, though every put had succeeded. The likely cause is that a restart forgets which writes are final, so that two holders decide nothing. Two tests in memory show the stall, and that a writer ends it.
  The lab's test stays as weak as it was. Its twin in memory keeps the old verdict, since two members hide the key there. Liars that list nothing were tried too, but made more than f faults, and stalled.
- **Repeated tells each cost a review.** With a poll after each, 3,000 tells made 2,000 reviews in 3.7 ms. `Writes::hear` does not tell news from a repeat. No fix was tried.
- **A replaced write stays unreadable** once the peers have forgotten its batch. That had been suspected, and now has its test.

### The others

| Test | What changed | Verdict |
|---|---|---|
| `a_rotation_from_a_partial_view…` | Repair is no longer turned off | As strict, since one holder decides nothing |
| `a_pipelines_scripts_on_one_key…` | It counts all writes, and allows 200 for each key | As strict for one key. For two it is no measure of the hot key alone |
| Three copies whose transaction read a key after its locks | Removed | Every read now precedes the locks. Waiting at a lock, at the validation and at the commit each has a case |
| A reader's copy beside a crashed transaction | It succeeds without the transaction, where it failed | A consistent copy, since the transaction has not committed |
| The bank's model | It seals before the calm's sweeps, after 5 of 20,000 seeds failed `Drained` | Unchecked. Those seeds were not traced, and are a lead in [the list of bugs](bugs.md) |
| `a_distant_client…` | The rival has one prepare at a time, and writes in each turn | Sound, since a real client waits too. Both verdicts are the same |
| `from_afar_flapping_liars…` | Two round trips, and three at p99, where it had three and four | Stricter |
| The rotations' restores | Keys must read right at once, where they had to fail until a repair | Stricter, given the new step `cluster restore` |
| A rotation under writes | An update may end as `Forgotten`, where it might as `Rotated` | As strict. The counter's bounds are the same |
| `mutual_merges.rs` | A writer is connected, and members recover where they waited for a salvage | The values are checked as before. That they need a writer is the weaker promise above |

## A third reading

Another model, which wrote none of the switch, read most of what was left: the changes to the tests of transactions, the library's tests of rotations, scans and unknown outcomes, the bank's model, the schedules of eras and restores, and 25 hostile files.
It did not read the bank's registers, the harness of the tests of transactions, or the schedules of offers, turns and damage. It then [ran the mutants](mutants-on-ballots.md), which found more than the reading did.

### Looser, and repaired

| Test | What had changed | Now |
|---|---|---|
| The bank | It was closed beside restores, and with under 16 waiters | It is [open in both](simulator-on-ballots.md#transactions-and-restores). Few waiters needed no excuse |
| The last `resolve` | After a salvage it could fail in any way, and one failure skipped the other ids | It may only call an id unresolvable, and only one from an era before the last recovery |
| The bank's model | It sealed before its last sweeps | The seal is gone, and 20,000 seeds pass. See below |
| `Ballots` | Every minimum ballot added 2 s | Only one that was ahead of the true time does |
| `a_transaction_that_deletes_large_values…` | 100 keys and 5 tries | 200 and 20, as before |
| `with_many_locks` | 170 locks | 200 as before, and 30 keys that are only read |
| `a_replica_checks_few_of_a_liars_forgeries` | It left out forged charters | They are back |
| The deletes of long names | The tests said for themselves that a delete adds nothing | A test of transactions checks the product's own choice |

**The seeds that failed `Drained`.** They no longer fail, since a write of a status record now sweeps an old entry that it finds there. With that turned off by the mutant `entries-pile-up`, seeds 1739, 2474 and 3626 fail, and were traced.
In each, an entry that no sweep had read first showed in the parent of a later write: the second sweep's in two, and the last transaction's in one. So the guess of an undecided entry was right. The first five seeds' numbers were never recorded.

### Still weaker

| Test | Why |
|---|---|
| `a_follower_in_mid_pass…` | With one more member killed it was run once more, and failed on one key. That key's last write had a voter killed at once and another rolled back, which is a known issue |
| `abandoned::*` | A server has no setting for its room for open writes, so only tests in memory fill it |
| `a_replica_that_starts…` | It counts its 200 ms from 10,000 keys. The old 8,000 were not tried |
| `a_cold_feed…` | Nothing waits for a page that never comes into memory, so the store must bring it |

### The others

| Test | What changed | Verdict |
|---|---|---|
| The check that a value which a rotation left behind stays behind | It was removed, and no list said so | `Watermark` and the thief's late forgeries cover it, and the schedules demand that the key is absent |
| The schedules of eras and restores | Restaged | They keep their verdicts or are stricter. After a restore any higher write may surface once, as the manual says |
| `locks.rs`, `full.rs`, `deadlines.rs`, `hot_reads.rs`, `reads.rs`, `merging.rs` | As their author lists | Sound. An old lock is 15 s old, since its limit is 10 s ahead and its patience is 5 s |
| The library's rotations | New calls | The same verdicts |
| The former known issues of overload, slow links and limits | They now pass | Stricter |
| `count_losses` | It counts a member whose top is unreadable with no honest copy | It also counted one whose top a later write could mend. Its author has narrowed it |
| `read_without_writers` | It stops the writers up to three times | Sound, since the promise to readers needs every write finished |
| `a_liar_with_a_writer_that_overfills…` | The first member restarts 32 times | Sound. It takes that to get all 500 copies, and the verdict is the same |
| `a_write_that_was_replaced_long_ago…` | It has a writer, where the known issue had none | Sound, since two accepts decide nothing |
| The saved write after a restart and a lost disk, and the rival charter | Known issues that were narrowed or fixed | The first keeps its old scenario as a known issue. The second is stricter |
| `a_reader_needs_no_writer_after_a_power_cut…` | It is no longer expected to fail | Sound. Its body is the same |
| `tests/promises/unknown_outcomes.py` | A directed episode comes before the storm | Stricter for `SETTLE`. The control's wrong counts now come from that episode, so they no longer show that the storm alone would catch one |
| `an_earlier_charter_warrants_no_write_of_a_later_era` | An honest link is no longer cut | The assertions are the same. With the cut, its mutant escaped |

### Drops, and the third reader's own changes

Another model, which wrote none of these changes, read their diffs.

| Test | What changed | Verdict |
|---|---|---|
| `an_accept_that_one_member_holds…` | An era drops nothing, so the member now meets the drop on an old disk | Sound |
| `an_old_value_that_comes_late…` | The held value now arrives before the drop | Sound, since no drop can pass a member that is rebuilding. The value is still planted afterwards |
| The least life of an annotated write | 30 s for a day | It follows the product's constant, so only the gateway's test pins what that must be |
| The rotation's window | One test was removed, and one lost its upper bound | They tested speed. No test now bounds what a rotation adds to live latency |
| The oracle's absent tops | A restore excuses some | Looser after a restore, which voids horizons, and stricter elsewhere |
| `a_read_drops…`, `a_merge_that_an_eviction_overtakes…`, `a_replica_checks_few…`, `with_many_locks`, the gateway's memory, `Ballots`, the bank's last sweep and resolve, `vote_outlives_its_disk` | More cases or fewer excuses | Stricter |
| The bank's registers | A write that adds nothing needs no room | Sound, if the real client does the same. That was not checked |
| The bank beside a restore | New | It checks no read of a call that overlaps a restore. Before, it checked nothing |

### The gateway's merged transactions

| Test | What changed | Verdict |
|---|---|---|
| Seven tests of cutoffs, fences and shutdown, and `a_closed_connections_write_replaces_nothing…` | Their pipelines of `MSET`s are kept from merging | Sound, with the same assertions. None has a cutoff that ends one member of a merged pipeline |
| `a_transaction_keeps_its_place_while_it_reads_the_time` | The delay falls on the call, since the clock has no operation of its own | The verdicts are the same, but the store in memory now keeps the order. It does not show that the client does |

## The simulator's last checks

The author of the change stream read these three changes to the simulator.

| Check | What changed | Verdict |
|---|---|---|
| `Drained`, for staged bytes | Wall clocks stop meanwhile, in runs that drop keys | Sound. Running clocks are endorsed for ever, by design |
| `Drained`, for remembered entries beside liars | It no longer tries for a second before it stops the liars | As strict, since a failure of that try was excused |
| The count of lost members | Another namespace's unreadable keys count too | As in 0.3.0, where such a member was lost as a whole. Such a run no longer shows that the first namespace goes on |

## The last changes before dead keys were dropped

A model that wrote none of these read them, and ran nothing.

| Test | What changed | Verdict |
|---|---|---|
| The simulated owner | After the faults, it no longer sleeps between the keys of a rotation. That is a change of timing, made since seed 554 of `--eras` used up its steps | Justified, since the harness charged its own sleep to the run. It gave failed keys quicker retries too, which was taken back. The idle pulls that filled the run are the product's, and remain |
| `a_salvage_takes_the_only_survivors_word…` | Its verdict is now a known issue | Sound, since it demanded trust in a possible liar |
| `a_salvage_takes_no_dropped_key_from_restored_old_owners` | Two disks are intact, where one was | Justified, but looser. It probably passes without `has_intact_mates`, and no mutant turns that off. Nobody has checked |
| `a_session_gets_few_costly_answers_in_a_turn` | Late answers are allowed | Sound for passes. Other requests are allowed none again |
| The harnesses' order of sessions, two tests of watermarks, `complete_without_member_3`, and those that long lists changed | | Sound. One test of the library compares a list's length, where it compared contents |
