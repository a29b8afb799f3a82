# Why 0.5.0 still has 42 tests that are expected to fail

The aim was 25, by fixing their bugs with no new mechanism. There were 41. All were read, with their entries in [bugs](bugs). One was fixed, and two were added for issues that had no test. None was renamed or merged.

| Fixed | Had such a test? |
|---|---|
| [Ever smaller refused writes](bugs/shrinking-refused-writes-take-a-round-each.md) | Yes |
| [A pause that passes its deadline](bugs/pause-passes-the-deadline.md) | No |
| [A deciding write behind an ordinary call](bugs/deciding-write-queues-behind-an-ordinary-call.md) | No. It was a stalled seed |
| [A comparison beside a liar's listing](bugs/liars-listing-starves-a-comparison.md) | No. It was a stalled seed |
| [A stale warning of a shortage](bugs/narrow-lookup-keeps-a-stale-shortage.md) | No. It was the one failure of 2,000 seeds from 90000000, and of 1,000 with `--eras` from 91000000 |

The first guess was that a dozen were small, and that [two](../experiments/tuning-after-0.4.0.patch) [patches](../experiments/store/parity-and-rescues.patch) held fixes. The first patch's fixes had all been taken, and the second's [stay out for their risk](unfinished-fixes-of-the-store.md#why-the-first-two-stay-out).
Most of the tests are what an earlier fix had left. The tables name each by some words of its name.

## Sixteen show a limit that their entries argue no fix can end

| Test | Why |
|---|---|
| `vouching_for_old_disks`, `two_directories_that_reach_no_server` | The operator's word is wrong. Both are in the threat model |
| `a_flood_from_thousands_of_networks`, `a_liar_forces_a_merge` | Both are among the threat model's limits |
| `stalls_a_merge_with_a_dead_write`, `with_a_made_up_ceiling` | [Two histories look the same](stalled-seeds.md#no-rule-can-end-a-dispute), and a liar stalls such a merge as well by silence |
| `the_first_releases_export` | An export that is killed at once leaves the same empty file |
| `a_write_that_is_under_way_when_its_link_slows_down` | Its caller's deadline passes while it may still arrive |
| `a_slow_clock_and_a_slow_answer` | A deadline is sealed before its write is sent |
| `a_spent_overdraft` | A read must write back, so either it or the quota fails |
| `a_full_member_that_lacks_more`, `a_released_store_that_filled_its_disk` | There is no room for what must be stored |
| `a_caller_that_half_closed` | It sends the same bytes as one that has given up |
| `needs_over_ten_seconds_to_commit` | It looks like a client that has crashed |
| `a_revocation_waits_until_a_writer`, `a_restore_waits_until_a_writer` | Only new promises can decide such a key, and those come with a write |

## Eleven are the price of a choice

| Test | The other choice |
|---|---|
| `if_a_voter_is_lost`, `if_its_voters_heir_loses_its_disk` | A third round in every write |
| `a_put_that_meets_another`, `takes_more_requests_than_with_puts` | The blind puts of 0.3.0 |
| `a_reader_waits_for_a_crashed_transaction`, `a_conflict_on_a_watched_key` | Locks on keys that are only read, which cost payments a third to five sixths of their rate |
| `a_reader_holds_up_the_writes`, `changes_in_every_round_gets_no_copy` | Old versions on the servers |
| `a_shared_connection_fails_payments` | Replies that come after the timeout |
| `a_rotation_gets_ever_less` | A share for the rotation, at the cost of live calls that are already slow |
| `an_expired_thiefs_unprepared_write` | [Keeping the last decided write](last-decided-write.md) |

## Fifteen need a new mechanism or format

| Test | What it needs |
|---|---|
| `a_del_of_over_128_mib`, `a_stack_of_long_runs`, `a_flipped_bit_in_a_note` | Locks that refer to the old value, a head of several levels, and parity for notes |
| `a_scan_holds_all_of_a_long_list` | A scan that gives parts. The commands already spool such lists |
| `many_endless_scripts` | Trials of several lengths, each on its own thread |
| `a_crowd_of_large_gets` | Replies that can overtake values, or a window on values of unknown size |
| `busy_keys_hold_over_16_mib`, `erases_are_not_carried` | More than a larger constant, which would pass the test and only move the bug |
| `rivals_the_new_owners_missed` | Requests to a group that no longer votes |
| `fill_different_members_queues`, `peers_had_no_room_for` | Recalling turns by their age, and a way to end a write before the minimum ballot passes it. They take 131,072 prepares or 500,000 writes |
| `records_do_not_return` | The rescue in the store's patch |
| `an_old_rotation_has_voided`, `rival_writes_of_forgotten_signers`, `unmarked_copies_drop_the_credentials` | Evidence that those disks do not hold |

## Ideas that stayed on paper

| Issue | Idea | Why it was left |
|---|---|---|
| Rotation | Drain the window every few seconds to measure the others' queue, as BBR does, and allow a quarter more | Rounds vary by more than that, so it needs averages, and it would add a quarter to the latency of an overloaded group |
| Rotation | A floor of 2,000 keys a second | A group that serves fewer would be queued up by the rotation alone |
| Large gets | Let a replica send only 1 MiB of values for each lookup | A distant client would get 1 MiB for each round trip |
| Full queues | A call that stays refused gives up its promises, and pauses | A liar's refusals would then beat a slow member, which is far likelier than such a crowd |
| Endless scripts | Double the trial each time, on its one thread | A new script would wait behind the others' longest trials |

## Issues with no test

A command that crosses a restart's close is a race of microseconds, and the crowd of pushers needs 5,000 callers and eight gateways, which `bench/crowds` has. The stalled seeds do not replay after any change of timing.
