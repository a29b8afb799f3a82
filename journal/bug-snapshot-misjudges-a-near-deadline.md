# A snapshot misjudges a deadline that is near its instant

**Open. Found by** an independent tester of [another fix of snapshots](bug-snapshot-drops-a-key-that-is-being-renewed.md), a model.

## How it showed

- With its own clock half a second slow, an export held one of two keys that a transaction had given one deadline, in 16 of 20 runs. A get had already deleted the other. The line that was left had a past deadline, so no restore shows it.
- With the export's clock and two servers' 90 ms ahead, which counts as right, exports lacked 8 of 472 keys that were renewed 35 ms before their deadlines. Those renewals began after the snapshot's instant.

## Cause

A snapshot judges every deadline by one time, the earlier of its own and the replicas'. A writer whose clock differs can delete a key that is alive by that time, or renew one that has expired by it.

## Why it is open

A get waits until its key's deadline is out of doubt, and reads the key again. A snapshot would need an instant at which no key of the namespace is in doubt, and a namespace whose keys expire many times a second has none.

| Rejected | Why |
|---|---|
| Judge by the later time | It drops more keys that are then renewed |
| Keep a key until every right clock has passed its deadline | It splits keys that expire together with no wrong clock at all. The kept key also has its old deadline, so a restore lacks it all the same |
| Drop a key whose twin is deleted | A delete keeps the transaction's mark, but not the deadline, and does not say whether it was an expiry |

None of these was built.

## Tests

[export_with_a_slow_clock_holds_half_of_twins](../tests/known-issues/snapshots/export_with_a_slow_clock_holds_half_of_twins.py) and [export_drops_a_key_by_right_clocks](../tests/known-issues/snapshots/export_drops_a_key_by_right_clocks.py).
