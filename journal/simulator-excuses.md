# The simulator's excuses, cut back to their reasons

[An independent check](independent-check.md#changes-to-tests) found that some checks excused more than their reasons covered. Each now has the narrower condition.

| Excuse | It used to apply | It now applies |
|---|---|---|
| A call finds no checkpoint | Once any disk had been harmed, or the map had changed | With a liar or more than f harmed disks, and only if a disk was harmed or the map changed since the first survey, or was not yet over then |
| The operator reboots a damaged replica | Beside any dead member | With f members faulty, one of them dead, and only if no honest peer can read some damaged record |
| Liars are honest with their peers | From the start of the calm until every merge and change had ended, and in any later merge of a harmed disk | While a group lacks 2f+1 sound members without its liars, or a change waits for a liar that gains keys |
| Only safety is checked, after more than f lost disks | For the rest of the run | Until that group's honest members are sound again |
| A merge may replace a record with a lower one | In any merge, if the record's credential was lost | Not in a lost disk's first merge, which brings the credentials back |

The third first had no clause for changes. Seed 865 then failed, since a liar that had gained keys kept taking new incarnations. A real operator would list another server, as the manual says.

With these, 2,000 plain seeds and 800 rotating ones found no fault of the product.

## Two seeds that failed `Liveness`

Seed 91002043 was the check's own fault. The calm gave a full disk its room back, and demanded a write 28 ms later. A replica tries a failed commit again every 200 ms, and refuses writes until then. The calm now
demands that retry first, which must come.

Rotating seed 92002441 is [the wait that a late carry causes](bugs/key-appears-after-its-rotation.md#what-is-left). One member was dead and another held the carry. That seed's replicas have room for one proposal, so the carry also blocked another key's update.

## A second pass

A model that had written none of these checks read them again.

| Check | What it let through | Now |
|---|---|---|
| `check_adoption` | It counted any peer's feed, also one of the server's own group, and a peer that was both read and declared counted twice. A pass that put slots off never did count, since it lies in the epoch before the switch | It counts distinct members of each group that held the slots, and leaves such passes out by name |
| `judge_carries` | A late carry, if f+1 servers had ever shown one to any client | Only if the rotation had no sweep, and they showed it to the client that proposes it |
| `a_job_that_is_run_again_keeps_nothing_of_its_earlier_run` | A part that was kept from the first run, or a key that was deleted between the runs | It checks that the first run left a part and a partial export, deletes 200 keys, and checks that the part is replaced |
| The import whose earlier run was undone | A run that stopped but had written, and wrong values | It checks both, and also undoes the whole of the earlier run |
| The gateway's count of forwarded gets | An agent that declined the first get, so that none was ever served | The gateways' timeouts are too long for that to be slowness, and the count is exactly 2 |
| `a_first_rotation_ends` | Any error of a put, and any failure of `rotate`, any number of times | A put may fail only for room. A run may fail only on a full disk, and each later one must resume the first. The values are compared |
| `during_an_outage` | For a while it ran only the copy that is no snapshot | That was already undone. It is exact |

`nothing_settles_a_key_while_its_answered_put_is_still_running` had been deleted when `SET` became an update. Its promise now rests on two things: a gateway answers `UNKNOWN` only after the write's deadline,
and a client proposes nothing after that. The second had a test and a mutant. The first now has `a_write_that_is_still_running_is_answered_only_after_its_deadline`, and a settle on the same gateway runs on real processes.
Neither new test was seen to fail, since no fault was found.

`a_restored_rotation_that_is_under_way_does_not_pass_for_the_new_one` had never been seen to fail. It fails under the new mutant `restored-rotation-suffices`.

## Three rules of transactions

Random seeds of the model catch none of these. Each now has a mutant that a direct test catches.

| Rule | Mutant | Test |
|---|---|---|
| A key that is only read is validated by its version | `reads-validated-by-value`, which it already had | `a_key_that_changed_and_came_back...` |
| A key is locked once for each id | `locked-twice` | `a_lock_that_lands_after_its_owner_gave_up_holds_nobody_up`. It sees the second lock, and no wrong answer, since that takes a writer that also breaks the next rule |
| A writer that has waited for a decision prepares again | `writer-keeps-its-prepare` | `an_update_that_has_waited_does_not_build_on_what_an_intent_covered`, on the model. A minute of random seeds had missed it |

## Seed 93001717

It failed `Drained` with 1,914 staged bytes, and the fault was the check's. Two liars took new incarnations, and 20 servers passed those on, so some replica was always staging one. The check allows that if each replica
is empty at a moment of its own, and all are once the liars stop. But it first waited 110 s for all to be empty together, and the run used up its 10 million steps in 98 s. The second half then had no step left.

The check now stops that wait a second after it began, if each replica has been empty by then, or else as soon as each has. With that change alone the seed passes, in 285,000 steps. A failure of `Drained` names its step.

A rotating seed had failed in the same way, at f = 3 and beside such a liar. Nobody had kept its number, so the same cause is likely and not shown.

## Deadlines

The bank's values now get deadlines in about a tenth of all seeds. An expiry enters the history as a delete of that value, which may take effect at any time from the deadline on. So the search for a serial order needed no change.
Two direct checks cover the rest: no call that begins after a deadline finds the value, and a transaction's values go together.

The first 2,000 seeds had 201 such runs, and five failed for one reason. A transaction that was merged behind another saw what that had written, although its deadline had passed. That is [fixed](bugs/expired-key-comes-back.md). With that fix, 2,456 more such runs passed.

That first workload was too weak. It caught 2 of 12 mutants of expiry in a minute each, since few calls came near a deadline. Each deadline now draws further calls around it, and the model has deadlines too, with
one slow clock and others that differ by 100 ms. Random seeds of the model then caught 9 of 14 within 20 s each. All have direct tests as well.

With 42 calls that overlap, the search ran out of steps in 2 of about 1,300 runs. It now places an optional write of one key only just before an operation that reads it, which decided one of the two.
A run with deadlines also makes at most 24 calls.

One of 250,000 new seeds of the model failed, with no deadline in it: the last sweep said that an entry was left. The client's own drop of that entry had begun first and landed later. A real client keeps the order of a key's
updates, and the model does not. [The final check](final-check-simulator.md#changes-to-the-simulator) closed that gap.

## The mutants, with little time

There were 338 mutants, and four busy cores to run them on. They ran on several commits of one afternoon. Each met its test, or the directed schedules and then 150 s of seeds on one core, which is under 1,000 seeds.
The usual run allows 20,000. That caught 331.

| Left | Now |
|---|---|
| `listing-ends-early`, `two-changes-at-once`, `update-before-unknown-put` | Tests that were already there catch them, and the catalogue names those |
| `resolve-without-an-abort`, `stranded-always-covered` | Each has a new test, which fails under it |
| `report-outlives-a-restore`, `vouch-without-fence` | Neither another four minutes of seeds nor the protocol's unit and hostile tests caught them. Each [now has a test](final-check-simulator.md#mutants) |

The run also showed that `edited_frames_are_refused_or_canonical` failed now and then with no mutant. A map's tables may come in any order, and the test knew that only of the messages named "map". A reservation's draft holds a map too.

## A third pass

A model that read the simulator listed what it still excuses. Five of those are now narrower.

| Excuse | It used to apply | It now applies |
|---|---|---|
| Liars help their peers | To every liar, if any group was short or any liar gained keys. A member with any damage did not count | To the liars of a short group, and to those that gain keys. A voter counts if an honest peer can mend its damage |
| Liars help a merge that begins in the calm | If the disk had ever been harmed, wiped or unmounted | If it has gone back to an older disk since it last merged as a lost one. The calm's own rebuild gets help until it has ended, and no longer |
| A writer is connected | Throughout the calm | In half of the seeds with no upgrade and no eras, all clients stop as the calm begins. Once merges and changes have ended, a reader must get each key that nobody wrote, or whose last write has a certificate of honest, live and unharmed servers that have not merged since |
| A call that overlaps a restore is not judged | To every key, and all keys began a new history | Other groups' keys keep their history. On marked copies, `Linearizable` judges each call that begins after the change of disks |
| An outcome is forgotten | If any server had restarted or entered an epoch since 10 s before the call, and always with a short memory | If a higher write has passed the call's, and since that was sent a server of the key's group has done so, or the memory has run out, or its bounds are shrunk. Also if a ripe horizon has passed the call's ballot |

### What the stricter forms showed

| Form | Seeds | Failed | Verdict |
|---|---|---|---|
| The rival's write and the restart must both come during the call | 1,000 plain, about 1,000 with `--eras` | 2 and 3 | Too strict. Under a kept promise the rival may be older than the call. Two were traced. One had no short memory, and lacked the header of a top that had left the table, which another change has since kept |
| The same from the rival's write on, with no clause for horizons | 2,600 plain, over 1,200 with `--eras` | 6 and 5 | Too strict. Two were traced, and all pass with the clause. A promise is kept for 4 s and the grace was shorter, so the write may have been applied, deleted and dropped. Promise 7 allows "outcome unknown" |
| All five, with no clause for a voter's merge | 2,600 plain, 1,200 with `--eras` | 0 and 1 | The first readers got 3,553 keys, and 23 outcomes were excused |
| The same on a later build | As many | 1 and 0 | A bug, not fixed. In seed 546 all voters rebooted just after a write, and two then accepted others. Their ledgers named later incarnations than the third's, so no merge could show the certificate. It is a case of the lost vote, with no test of its own. The clause was added for it, and has had no sweep |

Three seeds with `--eras` stalled in a merge, each on one or two builds. By their last states, the old excuse would have given the same help, but none was run with it.
Two were in the other namespace, after a swap during a switch. In the third a lost disk could not count two honest members after a restore, as in [the stalled seeds](stalled-seeds.md). None was traced to its cause.
These counts are too small to show a rate of one in 20,000.

### What is still excused

- A group that lacks a quorum without its liars gets the help of all of them. Promise 5 lets it wait while f members are silent, so liars that never help would demand too much. At f = 2 one of two might do, which was not tried. Liars are still rebooted as the calm begins.
- A merge that does not end within 8 s gets a writer, whether or not a key is undecided. Convergence is still demanded only beside a writer.
- The first reader skips a write with a liar's vote, as promise 2 allows, and one with a lost vote, which is a known issue. Nobody has shown that random seeds find [the switch's discarded votes](bugs/switch-discards-votes.md). Schedules do.
- On unmarked copies, calls on the restored keys are not judged, since the promises except those. The checks that look inside the cluster, and the bank's, still pause for every restore. An erased write may still surface once.
