# A second reading of the speed work of 0.5.0

An independent reader, a model, read the changes from 09ab3499 to e7ce98d6. It had written none of them. It ran only the four tests that it restored: no mutant, sweep or recorded load.
It found no way to lose a saved write, to give a wrong answer, or for a liar to use unbounded memory or time. A reading of so many lines is weak evidence for that.

## Tests that were looser

| Test | Verdict |
|---|---|
| `a_list_of_0_4_0_is_read_extended_and_swept` | **Restored.** Its page had been halved with `PAGE`, so it no longer read what 0.4.0 wrote. It now reads both sizes |
| `a_route_that_grows_much_longer…` | **Restored.** It had lost the round trip of 160 ms, and the control with a client that is far from the start |
| `a_crowd_on_one_key_is_refused_as_overload…` | **Restored.** Its crowd had grown from 8,000 to 32,000 under the same limit. It now runs both |
| `payments_that_begin_together…` | **Restored.** Its limit of 15 ms had come to start 12 ms after the last payments. They now come twelve at a time, since attempts no longer wait for each other |
| `a_head_stays_small…` | **Looser, by design.** A thousand pops may fetch 26 times in place of 20, since pages are half as large |
| `compaction_finds_a_bad_record…` | It now sets no slack, since a store with room no longer rewrites keys that it has given away. The verdict is the same |
| The feeder's `…a_seventh_of_its_time` | It has the same bounds at 14%, and also runs at 5%. **The default is now 25%** |

## Tests that are as strict

| Test | What changed |
|---|---|
| `a_transaction_with_priority_passes_a_crowd` | Its crowd is four times as large. An attempt holds more keys, and the crowd must still be refused |
| `a_follower_that_keeps_starting_again…` | A ration has replaced the limit on sessions. The scenario is the same, and the counts are exact |
| `a_lone_caller_waits_for_no_epoch` | It is gone with that wait. `a_declared_payment_or_renewal_takes_three_rounds…` has its scenario and its count |
| `a_key_takes_at_most_52_bytes…` | The same bound with no headroom. A replica's index has 48 MiB of that, which a new test bounds |
| `a_merged_attempt_does_not_wait_for_its_clients_window` | Stricter. Its text had not changed, but its calls had come to merge before the jam. Its mutant showed that to the author, and this reading had not |
| The gateway's `mends` | The five tests are in `snapshots`, with the same replies and limits |
| The unit tests of `mend.rs` | The one for a key that is named twice is in `snapshot.rs`. Two for reads that disagree are gone, since there is only one read |
| The gateway's `crowds` and `deadlines` | The same limits, and more cases run in both modes |
| The gateway's `transactions` | "Five calls" is now "at most five operations of any kind" |
| The gateway's `waves` | One call settles both keys, and the test checks both. The drain has more cases, and a known issue has become a test |
| `hot`, `cutoffs`, and the fixtures of the wire, the link and restore points | They pin new formats, none of which was released. `Cell` is now pinned only within the replies |
| The scan's bound, the plaintexts' property, the store's `tops` and `reads` | The same, or wider |
| `long_lists` | The missing page has the same verdict under `--follow`, and a new test for backups |
| `drops` | It expects another message, and has the same check at its end |
| `expiry`, `attempts`, `bank`, `proposer`, `formats`, `id_map`, `held`, `xaes`, `rotation`, `memory`, and the harnesses | Only names and types |

No check or excuse of the simulator has changed. Two things lie outside it: unlocked reads in waves are only in the model of the bank, and its stopwatch stands still, so only the tests of repair's pace see a paused step.

Two mutants have new names. `nonce-from-version` is `nonce-repeats`, and `write-follows-a-lost-one-in-its-lane` is `write-follows-a-lost-one-in-a-wave`. The case of one key now has the rule that `write-follows-a-lost-one` breaks. The others have moved with their rules, and keep their tests.

## Earlier changes that had no second reader

| Test | Verdict |
|---|---|
| The gateway's `remedies` | As strict. All run in both modes, and the ordered one expects exactly one more refusal, which is the documented halt |
| The gateway's `transactions` | As strict. Two run only unordered, as before. The test of cutoffs keeps that verdict, and adds the ordered one |
| The repair of `strays` | As strict. It runs both loads, and drops only a premise |

## The measurements

The liars and the existing workloads have not changed. `ledger` is a new load. Three things bear on a comparison:

- The load generator has the new allocator, so both builds must meet the same generator.
- A liar wraps a real replica, and has become cheaper with it.
- `bench/capacity` lifts the new limit on memory.

## Released data, and promises

No released fixture has changed, and neither has `docs/promises.md`. A stamp and a source keep their old tags, a list's head and the store's entries keep their bytes, and earlier releases skip a cutoff's new tail.
Three changes can be seen, and are documented. A reader waits at the lock of a wave that reads many keys. A lock's size shows about how much of a long value has changed. Nonces share a prefix for 2^20 writes.

## What was read for safety

| Part | Subjects |
|---|---|
| Transactions | Unlocked reads in waves, write skew, a hot key's overlapping attempts, withdrawals, prompt status writes, the deltas in locks |
| The acceptor | Landing by a counter, sweeps of final tops, the filter, and that no vote leaves before its commit has landed |
| Repair | Cursors across incarnations and new groups, replayed and unchosen receipts, rations |
| The client | Lookups and prepares to 2f+1 members, second looks, joined updates, lazy certificates, frozen votes, the probe of a route |
| Bytes | The column codec on hostile input. TLS records, which have framing but no primitive and no `unsafe`. Nonces that are drawn together, also across a fork |
| The allocator | `heap/cache.rs` and `heap/mod.rs`, which have the only new `unsafe` outside tests |
| The store | Gathered commits, bursts, spare files, reading ahead, the limit on memory, the index's headroom, the states in a checkpoint |
| The gateway | The ring, the size of a wave, hubs, connections that change threads, the shares of homes, the cache of Lua functions |
| Backups | Patches, indexes, and the tails of lists |

One thing is worth knowing. A value that leaves a lookup keeps its whole decoded reply alive, which may be 8 MiB, and that is not counted against the 128 MiB of retained replies. It needs a quorum, and does not last long.
