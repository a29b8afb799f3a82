# Dropping dead keys

## The problem

A deleted or expired key [kept its record for ever](bugs/deleted-keys-keep-their-memory.md). [Passes](passes.md) had the rules for dropping it, but they were switched off, and five gaps were known.

| Gap | What became of it |
|---|---|
| The first write of a key ended as unknown if an era's horizon passed it | An era drops nothing |
| A hurried era could drop [a gateway's cutoffs](given-up-writes.md), so annotated writes were kept for a day whatever the grace was | The same, and the gateway learns the grace |
| Clients rounded discard times to a day whatever the grace was | They learn it |
| An old owner's leftovers could bring dropped keys back | A salvage takes none while f+1 members of its own group are intact |
| Restores had not been tested with drops | They are, on real processes and in the simulator |

## An era drops nothing

The design had one horizon with two jobs. It closes the past, so that a thief can plant nothing there, and it lets dead keys go. A revocation must do the first within seconds, so it did the second too.
Then nobody could tell whether an absent key had just been written, deleted and dropped. Every revocation or rotation would have ended the first writes of keys as unknown, and failed all watches of absent keys.

| Option | Why, or why not |
|---|---|
| A call trusts that nothing is dropped within seconds of its write | It rests on the clock of whoever deleted the key |
| No discard time precedes its write's counter | One client whose clock was once a year ahead would stop drops for a year |
| Two horizons, each used only where its job needs it | It would spare a returning member its comparison after an era. But it changes the rules that were modelled |
| **A horizon says how much of it is ripe** | Chosen. Every modelled rule keeps the whole horizon. Only drops, and clients that ask what may have been dropped, use the ripe part. To the model that is a slower clock |

It costs a ballot in each endorsement and in a replica's bounds, and a third certificate. Liars can sign a high watermark beside a ripe part of zero, so the best certificate for one part is not the best for another.

Two tests had dropped a key behind a member that was cut off, by hurrying an era. That can no longer happen. Each now asserts so, and gets its stale write to the member after the drop.

## Learning the grace

Each member states its grace in its standing. Once 2f+1 have, a client takes the (f+1)th shortest, which lies between two honest members' graces. So liars can neither learn deadlines more exactly nor make keys stay longer.
A field in the map would have the operator's signature, but maps of every release must stay readable, and a change of the grace would be a change of the map.

A ripe horizon is a grace old by the servers' own clocks, so a cutoff now lasts for a grace with no help from its discard time. The gateway refuses a write after half of that. With a grace of seconds that would refuse
ordinary writes, so an annotated write is kept for at least 30 s. Refusing only the writes that a horizon has passed would be exact, but the key may have been made anew since by a client that knew a later horizon than the gateway does.

## What went wrong

The author found these by reading, before any key had been dropped.

- **A replica could show a key as absent under too early a clock.** A peer counted once the replica had its horizon's ballot. The replica could then take "absent" from peers that had dropped the key under a later clock.
  `resolve` would have read a dropped receipt as a commit. A peer now counts only once the replica has every part.
- **An order to drop outlived its sets.** The store drops by namespace, and works through an order in the background. When a group began to copy other slots, nothing lowered that order, so it could drop a copied delete that
  its old group's horizon had not passed. An old owner's leftovers were dropped under the horizon of its other slots too. `replica/sync/drops.rs` now owns the orders.
- **A value could be dropped at its very deadline,** while a client whose clock was 100 ms behind still found its transaction's other keys. Discard times now allow for that.
- **A liar could stop drops and never be named,** by raising its claim a little every few seconds. A claim now counts as stuck until it has caught up.

These were found by running it.

| Found by | How it showed | Fix |
|---|---|---|
| A mutant that escaped | Leftovers were at first refused only beside f+1 intact members, where they do no harm. Beside one, which had dropped a leftover key, no candidate was current, and the salvage never ended | Any intact member would then do, which [lost keys](bugs/salvage-erases-the-last-copy.md#leftovers). It takes f+1 again, and a salvage ignores horizons |
| The simulator's new check of horizons | A namespace that had only had readers endorsed a watermark that was on no disk | It endorses nothing |
| The author of the merges, in the simulator | A restore's floor skipped the copies from before a namespace began, so no watermarks backed their horizon | Such a copy shows a watermark of zero |
| The simulator | A horizon reached two of seven members just before one was swapped. The others could not check its certificate, and never counted those two | A change remembers its earlier members until it ends |
| An independent tester, a model | [A salvage stalled](bugs/salvage-stalls-on-a-dropped-key.md), and [a watch missed a write](bugs/watch-misses-a-drop-across-a-restore.md) | See those |

## Costs

`tests/promises/run drops` writes 2,000 keys a second through a gateway for ten graces of 8 s, beside 2,000 live keys and three `mixed` liars. Half are sessions of 1,000 B. This is the fullest honest replica, in one run on three shared cores.

| After | Keys written | Records | Log | Index | Resident memory |
|---|---|---|---|---|---|
| The live keys | | 2,001 | 1 MiB | 97 KiB | 53 MiB |
| 3 graces | 48,000 | 50,001 | 49 MiB | 2,434 KiB | 118 MiB |
| 5 graces | 80,000 | 71,254 | 82 MiB | 3,507 KiB | 144 MiB |
| 10 graces | 160,000 | 71,186 | 89 MiB | 3,509 KiB | 146 MiB |
| 40 s of rest | | 2,001 | 4 MiB | 100 KiB | 106 MiB |

A key lasts about 36 s there, because of its annotation. Resident memory does not return all the way. The index does, so the rest is probably the allocator's and the caches', but nobody looked.
The stage then cuts the power of all honest members, empties a disk, and adds a group, each in the middle of a wave of drops. No key came back.

## What was checked

The simulator's directed schedules catch 17 of the 38 mutants in `mutants/drops.toml`, and a tenth of its seeds lean toward drops. Tests catch the other 21. Eight of those are rules of the passes:
that nobody endorses under an override or in a switch, two checks of a certificate's signers, and four on when an answer under a horizon counts. The schedule `dropped-value-is-shown` was aimed at `agreement-ignores-the-horizon`, which also only a test catches.

An independent tester, a model, recorded 521,000 operations in four runs with a grace of one or two seconds, under kills, reboots, lost and old disks, cuts and changes of the map. Its checker found no violation. The setting was deleted after that.

## What is left

- One silent or lying member stops its group's drops until it is replaced. That is the price of never making a returning member compare every key.
- A rotation writes dead keys again too, so rotations that are under a grace apart stop drops. Skipping dead keys would leave their names readable with the old data key.

## Other systems' faults

| Report | Test |
|---|---|
| Scylla 24415 | `an_accept_that_one_member_holds_does_not_return_after_its_key_is_dropped` |
| Scylla 21090 | `an_old_value_that_comes_late_to_a_rebuild_does_not_return`, and the store's `tops/drops.rs` |
| etcd 17780, Scylla 14870 | `no_bound_goes_back_when_the_power_is_cut_at_any_commit_of_a_drop`, and the store's `tops/power.rs` |
| Scylla 6154 and 6149 | `a_losing_accept_that_comes_after_the_drop_is_refused`, `a_write_that_was_held_back_does_not_return_after_a_drop` |
| CockroachDB 103817 and 37784, TiKV 11187, Kvrocks 1298 | `tests/commits/{attempts,endings}.rs` |
| etcd 18089 | The lab's `cluster/changes.rs` for the change stream, and `an_incremental_backup_lacks_the_keys_that_were_dropped_since_its_base` |
