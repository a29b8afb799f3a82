# The simulator on the core of ballots

## Decisions

- The oracle judges each replica's answer by rules of its own. If it used the product's tally, a mutant of that would break the judge too.
- A restore ends one history and begins another. Each key starts with what was decided before the oldest copy, and any higher
  write that was signed may take effect once.
- A fifth of the seeds start on disks of 0.3.0, since only an upgrade or a liar can bring an old put now.
- Convergence is demanded with a writer connected, because no replica can decide a key alone. A reader with no writer comes last.

## What was wrong

At first about one seed in 250 failed, where 0.3.0 had one in 20,000. The models had no such stall, since they have one key, no bounds and no durations. Most failures named an undecided key, which was seldom the cause.
Printing each pass's sessions, covers and last verdicts found nearly every cause at once.

| Kind | Entries |
|---|---|
| One kind of work starved another | [lookups](bugs/lookups-starve-a-listing.md), [room for replies](bugs/waiting-calls-keep-the-room-for-replies.md), [gets](bugs/gets-crowd-out-their-own-write.md), [a full table](bugs/full-table-waits-for-the-minimum.md), [invented keys](bugs/invented-keys-are-looked-up-again.md) |
| A merge waited for a writer that needed its vote | [endorsements and horizons](bugs/merge-waits-for-an-endorsement.md) |
| A top that nobody could copy | [no salvage](bugs/lost-key-asks-for-no-salvage.md), [unreadable](bugs/unreadable-top-is-not-mended.md), [its own orphan](bugs/merge-keeps-its-own-orphan.md) |
| One namespace held up the others | [hints](bugs/full-hints-keep-a-replica-from-voting.md), [a drain](bugs/undecided-key-blocks-a-drain.md) |
| Wrong clocks in a new era | [slow and fast](bugs/slow-clock-crawls-into-an-era.md) |

## What fails

The last sweep of new seeds had 4 failures in 10,000, and 1 in 4,000 with `--eras`. That is about one in 2,800, which misses the aim of one in 20,000. None failed a check of safety.
A seed's schedule changes with the code, so sweep again before using these numbers. The last two rows include failures of the two sweeps before it.

| Seed | What is known | Test |
|---|---|---|
| 402668, `--eras` | Slots left a restored group before its era was complete, and that group left the map. A new owner then lost its disk. It knows of no restore, so no peer counts. It could take a restore that f+1 peers show | `known_issue_a_lost_disk_cannot_merge_slots_whose_restore_was_unfinished_when_they_moved` |
| 405017 | A newcomer had to merge from the old group again, with a watermark above that group's minimum ballots. No answer counts | `known_issue_a_newcomer_that_has_got_past_the_old_group_cannot_merge_from_it_again` |
| 402923 | One member had dropped a key, and the two other honest ones never reached its horizon. The cause is not known | None |
| 403061 | A delete missed its deadline, with room for one reply and a minimum ballot that lagged by 30 ms. The cause is not known | None |
| 302028 | An update under a kept promise lost to a rival that had found the key dropped, and ended as unknown. It takes a grace of seconds | None |
| 409120; 554 and 200896, `--eras` | The run uses up its steps. The last two are at f = 3, and most of their messages are idle pulls. In 554 the simulated owner slept for over a second between keys. It passes only since [the harness was changed](second-reading-of-fault-tests.md#the-last-changes-before-dead-keys-were-dropped). 409120 was not traced | None |

Not queueing a poll twice cut the steps by a fifth, saved no CPU, and was taken out.

## Allowances and cost

Two allowances were taken back. A stalled merge no longer gets honest liars, which none of 2,600 seeds still used. Wrong clocks now stay wrong under a short lag.

Four checks demanded the impossible, and were replaced.

| Check | Was wrong because | Now |
|---|---|---|
| Progress after lost disks | It [ignored unreadable last copies](bugs/lost-key-asks-for-no-salvage.md) | They count as lost, in any namespace |
| A reader needs no writer | Stopping the writers could itself leave a write unfinished | They are then stopped again, at most three times |
| Nothing stays staged | Replicas that drop keys endorse a running clock for ever | The wall clocks stand still for it |
| Batches and hints are forgotten | It waited 110 s beside liars that refill them, and then stopped those anyway | It stops them at once |

A seed takes about half a CPU-second, and its profile is flat. Signatures take a fifth. A full report at each poll took 12%, and finding a change's gainers at each step 8%. Both are gone, but the gain was not timed.

## Mutants

Of 21 mutants of the new core, seeds 0 to 189 caught 20, and each by seed 62. [A later run](mutants-on-ballots.md) covered most of the others.

## Transactions and restores

The bank has one history between each two restores, and each must be strictly serializable. After a restore, an account starts with the version that
had taken effect before the oldest copy. Each later version may take effect once, apart from the rest of its transaction, as the manual allows. None may whose
attempt never signed a commit, unless a write of its status record lacks its entry. Up to twelve more calls are aimed at the steps of a restore.
They count towards the limit of 24 calls, since the checker could not decide a history of 37.

The 89 such seeds among the first 600 with `--eras` passed, counting those with few waiters, and two mutants of transactions were run on half of them and failed eight.
Seeds did not catch `erased-entry-commits` among the first 1,600. It takes a lock that outlives its entry, and only one seed in eight has two groups.

## Not covered

The sweeps come to tens of thousands of seeds, not a million, so they say little about rare faults. Only
one namespace's answers are checked, and the load is too light to show a copy that never catches up.
