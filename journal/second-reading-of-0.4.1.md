# A second reading of the tests and promises since 0.4.0

An independent reader, a model that wrote none of them and ran nothing, read the changes from 0.4.0 up to commit 506262b5.

## Tests that became looser

| Test | What changed | What restores it |
|---|---|---|
| `known_issue_an_erased_write_returns_on_a_key_that_has_not_been_written_since` | Its plain form first gets the key. On marked copies an untouched key can still take the erased write, and no test shows that | Add the case with marks and no get, as an expected failure |
| The mutant `assume-newest-takes-no-locks` | It was lost when `swaps.toml` was overwritten. Its code and its test remain | Put it back as it was |
| `known_issue_repeated_tells_make_a_client_go_over_a_prepare_again` | Its limit rose from one review to four when it became a plain test. Nothing shows that one was wrong | Require one again. Let an exact repeat wake nothing, or keep that bound as an expected failure |
| `an_entry_that_was_never_added_reads_as_aborted_for_eight_eras` | A committed attempt now reads as lost in the ninth era, although the record can still tell. The tenth is no longer checked | Call an attempt lost only if it is spoiled or its era is below that of `forgotten`. Loop to nine again, and require both attempts to be lost in the tenth |
| The simulator's plans | Crowds of puts take one seed in thirteen, all from the general plans, which lose over a fifth of theirs. A crowd has one strike and no change of the map | Run 2,600 seeds, not 2,000 |
| The simulator's restores | Half are marked, so half as many serve before they hear of the restore | Run 1,200 seeds with eras, not 600 |
| The new crowds of puts | Their commits were shortened after they failed the check for draining | Bring back commits of 120 ms. Fix the system, or replace the check with one as strict |
| `a_client_decides_every_key_of_copies_of_different_ages`, `copies_from_both_sides_of_a_reboot_are_restored_after_a_salvage` | They now mark their copies, though unmarked snapshots still take the old path | Run each both ways |
| The stage `quotas` | A small put may now rightly fit. But any one of fifty that exits with 3 passes the stage, whatever the cause | First require that a put of a whole value is refused. Require each refusal to name the quota, and the other puts to succeed |

Four new attacks and two new draws also reshuffle the simulator's seeds. So an old failing seed that now passes shows nothing.

## Tests that are as strict

| Test | Why |
|---|---|
| `a_merge_must_reach_its_peers_endorsements` | The replaced half demanded a wait for a writer that could have no quorum. Its successor demands what safety needs |
| `a_committed_key_is_read_although_its_status_record_is_spoiled`, and the tests of `resolve` and of corrupted records | They demanded a guess that split other transactions. The successor tries both cases, through every kind of call |
| `a_script_that_changes_nothing_still_ends_its_connections_unknown_write` | It has the same faults, and finds the settle by the next write's parent. A get's own write could seldom pass for it, but the version must now stay |
| The two stalled merges in `stalls.rs` | One now enters the era, as a real replica does. The other sets the harder condition, unproven in place of lost. Each adds a case that must wait |
| The other tests of erased eras | The plain one runs unchanged on snapshots. The write that a member has missed is tested with marks, and pinned as a limit without |
| The helpers that delete `birth`, and those that follow the manual and mark | The first keep the old tests' conditions. `cluster restore` is still tested with no marks |
| The slow listing, and the burst before a status record | They now give the signs that real callers give, of arriving bytes and of a transaction's write. Each gains a bound |
| `a_quota_refuses_growth_as_not_applied_until_keys_are_deleted`, and the helper `shortage` | One put fewer fits, and the lowered quota follows. Full now means that no bytes are left |
| `an_earlier_copy_of_any_segment_counts_as_damage`, `a_backup_does_not_sign_the_parts_that_another_credential_left`, `long_request` | Their data fit the new formats, and their assertions are the same |
| `a_far_client_is_not_aborted_by_a_near_one` | Its probe is still below any abort |
| `nesting_ends_in_an_error_and_not_at_the_end_of_the_stack`, `differential_scripts.py` | The same nesting must now stop the run. An unknown digest inside `MULTI` is now refused, and has its own test |
| The mutant `given-up-put-is-sent-again` | Its code is gone. `given-up-put-is-signed-again` puts the fault back, and the old test stays |
| The other edited mutants | Each breaks the same rule in the new code. `endorses-a-writers-clock` needs two edits, since there are two caps |
| `forged-horizons`, the pinned messages, the backup's fuzzer and the harnesses | They only follow new types and helpers |

No scenario of `chaos` changed, and no other stage of the promises.

## Tests that became stricter

| Test | Why |
|---|---|
| The check `Settled` | An absorbed put now ends unknown writes too |
| The check of the grace | It no longer allows for swings of clocks. Its new exception, made after a seed failed, is for a ballot with no write below it, and not for upgraded disks |
| The check `Contract` | Every honest reply must decode |
| The horizon from before a swap | It must be taken after the change too |
| The former expected failures on bursts of gets, kept values and puts past a quota | Their limits stay, and they assert more |
| The tests of a salvage's leftovers, a restore's older tops, a checkpoint of 0.3.0, failed lookups of addresses, django's scripts and a transaction's limits | They gain cases or assertions |

## Promises

`docs/promises.md` and the README's known issues are unchanged, so they lack all of these. The other pages' remaining changes promise as much or more.

| Page | What is weaker, or has a new caveat | Verdict |
|---|---|---|
| Operations | "Keep clients away" is gone, and servers are said to notice copied files. They don't if the copy is from 0.4.0 or earlier, or the file system keeps no birth times | It claims too much. Name those cases, there and in the threat model |
| Threat model | The row on bare copies is narrower, but now includes erased writes that replace new ones, which was a known issue | The argument below holds. The promise on an operator's mistakes needs the forgotten mark as a limit |
| Backup | A reader's copy may keep a write that is later refused, or a transaction that later aborts. Before, only an unknown outcome was excused | It is an open bug, and needs a fix or an expected failure |
| Backup | With a stuck watermark, `restore --overwrite` goes on after 30 s, and an unfinished write can appear later | It is an open bug. The command could fail instead |
| Operations | A server whose files were moved serves nobody while a peer is down or lies, until the operator acts | It is a new cost, which the fifth promise should name |
| Transactions | A committed transaction's locked keys now give an error if its status record is corrupted, or after eight more eras | An error replaces a wrong answer. The page omits the second cause |
| Repair | After a swap, a key that waits for a writer holds up the change | It is the recorded cost of a fix |
| Operations, quotas, dead keys | A salvage waits for silent servers of other groups, a change waits for free space, and a restart lengthens a grace | They are recorded costs of fixes |
| Gateway, scripts, collections, backup | There are new refusals for memory, crowds, unknown digests and resumed imports. A failed scan can close its connection | They refuse, and give no wrong answer |
| Quotas, operations | Abort receipts fill a quota for 30 days. A salvage that is signed offline looks for no old copies | Both were so before. The first belongs in the known issues |

## The arguments from two histories

| Entry | Verdict |
|---|---|
| [The aborted transaction](bugs/copy-holds-an-aborted-transaction.md) | The reader can't tell the histories apart. But that leaves it the choice of giving no copy, so the wrong answer can be prevented. The code also goes beyond the argument: after one batch with an undecided key, it checks no later batch, whose writes may plainly have lost |
| [The expired writer](bugs/expired-writer-plants-through-a-liar.md) | It is sound, and its third history rules out waiting. It covers only the time before a quorum's next step. The test plants ten minutes later, so the bug is rightly open, and belongs in the known issues |
| [The erased era](bugs/erased-era-outranks-later-writes.md), with no marks | It is sound for snapshots. The history with no restore also needs a power cut before the rotation, and a wrong clock, which the threat model allows. Holding every rebooted group would break the fifth promise |
| The same, with marks | A liar's disk does look like a later copy. But a restore may lose saved writes, so taking it is a choice, and nothing is shown to be impossible. It rightly stays among the limits |

## What was repaired

The lost mutant, the strict bound on repeated tells, the ninth and tenth eras, the check of quotas, the untouched key and the two tests on unmarked copies are all back. The simulator's tests now run 2,600 and 1,200 seeds.
The manual names the copies that servers can't notice, and the README has the missing known issues. The slower commits of the crowds of puts were not restored, and are a lead in [the list of bugs](bugs.md).

## The later changes

Another reader, also a model, read the changes from 506262b5 to 9226e0d6.

| Change | Verdict |
|---|---|
| `an_unmarked_copy_serves_by_itself_only_if_more_than_f_peers_are_no_copies`, and the threat model's row | Looser in one case, whose old form went against the fifth promise. But more was lost than that needs: after a copy restarts, a rebuilt peer and a liar can release it. That is now an open bug |
| A restore beside a declared member | Weaker than in 0.4.0, and an open bug |
| The manual on clocks that are ahead twice, a forgotten mark, copies that go unnoticed and a reader's backup | Weaker in words. Each states a limit that already existed |
| `money_is_conserved_in_every_snapshot` | As strict. It waits for a revived gateway, and the test was wrong not to |
| The bench of passes, in which one peer now confirms any time | As strict. A drop needs f+1 clocks, so this keeps the member's own decisive |
| Extracted helpers, and edited mutants | As strict. No mutant was removed |
| The repairs above, and the test of a renewed certificate | Stricter |

## The later fixes

Another model read every test, mutant and promise that changed between `bd6f5267` and `667f356a`. It ran nothing.

It asked for these repairs. A test of expired writers hid a new stall by restarting the silent server. Two deleted scripts had no successor as strict. Three tests had a lighter load or a needless writer, one could fail on a slow machine, and one check worked only as root.
One scenario of [the six liars](six-liars.md) differed from its original. The arguments that K11 and the salvage have no fix hold only in part, so both stay open. About ten sentences of the manual were false or incomplete.

It accepted these looser forms.

| Change | Why |
|---|---|
| A drop needs 2f+1 clocks, a reader's copy fails with no writer, and a stuck restore exits with 3 | The old tests demanded the bugs |
| The inventory for a restore refuses only for a ripe horizon | A new era drops no key |
| A multi-get may fall between two puts | Only if one of them was delayed |
| The flood's test cuts off its liar, and the lost vote's has a harder scenario | The limits are the same, and the old scenario is now a plain test |
| Some tests set a large quota, delete the record of a format, or allow another namespace's backup | That is set-up, to get past new guards |
| The tests of restores have patient gateways | Writes in flight then live longer |
| The simulated operator and owner changed | No check or limit did |
| The mutant `copy-from-after-the-read` is gone | Another rule covers it |

A third reading covered the changes up to `248c64e9`. It found those repairs made, and the checker of transactions as strict as before. It accepted marked copies in the test of repeated restores only on a condition that is not met yet:
the unmarked form lost writes, so it must be traced, and kept as an expected failure. It also asks for a try at the record that a merging member may copy from a liar, which is still only a lead.

## From `f9761dba` to `c3ae0873`

Another model read these changes, and ran nothing. It found nothing that was loosened to get a pass.

| Change | Verdict |
|---|---|
| The stages `no-fsync` and `damage` | As strict. The cause of the second's failure is inferred |
| The stage `upgrade`, the checks `Ballots` and `Drained`, the upgrade's snapshots, and the history after a second restore | The old forms were wrong, or demanded too much |
| The calm's pauses, and the refusal of credentials once a rotation begins | Stricter |
| The simulated operator declares a disputed liar | A new excuse, for a listed bug that has a test |
| The narrowed excuses | Narrower overall, but one is new. Liars no longer stopped helping after the rebuild, which has been put back. It did not match them to E1, E2, E3 and E6 |
| Clients take one member's horizon up to a restore's floor | No promise is broken, but the argument was false and has been corrected |
| Ended credentials | A better trade, but the time for planting has no bound while a member is down |
| The throttle of long_pipelines.py counts CPU time | Acceptable, since the old one made an outage |
| The test of workers, and a large script that is ten times shorter | The first's old case is now untested. The second keeps to the stated limit, but was not run again without its fix |
| Scripts that name keys by the exact time can time out, and slow runs can be refused early | Weaker promises, acceptable as recorded costs |

Nobody has read the later changes to the simulator: the floor that its operator signs when one honest copy is left, and a merged call's value at a restore.
