# Switching to the core of ballots

The new core's parts were written beside the old one, as modules that own their state. Wiring them in and deleting the old core must land as one change, since there is no flag. This entry lists the parts, and where they meet.

| Part | Code, under `quorate-protocol/src` | Its entry, which ends with what the switch must do |
|---|---|---|
| Formats, rules, acceptor, get and proposer | `formats/`, `rules/{tally,lineage}.rs`, `replica/acceptor/`, `register/` | [ballots](ballots.md) |
| Passes, merges and horizons | `replica/pass/`, `rules/{pass,endorse}.rs` | [passes](passes.md) |
| Eras | `formats/era.rs`, `rules/eras.rs` | [eras](eras.md) |
| The store, which already runs | `storage/writes.rs`, and the crate `quorate-store` | [store-for-ballots](store-for-ballots.md) |
| Transactions | `transactions/` | [commits](commits.md) |

`tests/register/group/` has the only drivers so far. Its `member.rs` and `client.rs` show the order of calls, without batched first rounds, credentials or flow control.

## Not written

- The wire: `Lookup` as a column of prepares, frames for `formats::messages` and `formats::pass`, votes with bitmaps, and `Bounds` and era certificates sent on change.
- The client's driver: ballots and ceilings, merging a key's calls, the fast path by columns, keeping votes for a replica that asks, offers, and deadlines.
- The replica's side of those, with quotas, holds, listings, audits and mending.
- In passes: joining sets of slots, merging in both layouts during a switch, giving up one unreadable top, and saying that a replica is behind.
- `revoke`, `rotate` and the restore's command on eras, and the upgrade of stored notes.
- The simulator's oracle and liars, and the hostile tests, whose writes are all built in `hostile/writes.rs`.

## Where the parts disagree

Each of these was noticed by one part's author, and none is settled.

| | |
|---|---|
| An intent holds two versions, so `MAX_CIPHERTEXT` must rise to about 2 MiB + 5 kB | The store's length field has 21 bits, which is 5 kB short |
| [The rule for given-up writes](given-up-writes.md) keeps its cutoffs inside the record | A blind put would erase them, so a gateway's `SET` must be an update, and can't be absorbed. That costs a read of the old value. Such tombstones need over 12 hours, even in a hurried era |
| Passes name the dead tops at every change | The store rereads every due summary each time, so once a minute is enough |
| Old owners [keep moved keys](bugs/restored-group-drops-moved-keys.md) for a salvage | Once tombstones are dropped, those could bring keys back |
| A store shows a commit before the acceptor has heard of it | Answer clients through `Passes::top`, never from `Acceptor::durable_top` alone, or a new write reads as final |
| A pass takes a decided write on its fingerprint | A liar can then attach a useless proof, which this replica would show to others |
| A resumed import and snapshots need versions that never recur | An absent key's recurs after a drop, so they must heed the horizon |
| [A put that 0.3.0 never finished](no-blind-puts.md) can outrank later writes | Ballots rank above all records of their era, which ends it. Its known-issue test must then pass |

Fixing `watch_misses_a_write_after_a_restore.py` or `update_in_flight_replaces_writes_after_a_restore.py` fails CI until the script is replaced, since both are expected to fail.
