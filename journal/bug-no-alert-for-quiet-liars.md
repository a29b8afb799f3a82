# No alert fired for a liar that served old records or refused requests

**Found by** an independent tester who followed the manual, a model. `status` caught the `stale`, `absent` and `false-refusals` liars, and no shipped alert did.

## Cause

The alerts on liars need a forgery or silence. The first idea was a rule on the gateway's counts of dissents and delays. They show almost nothing, because a read ends once 2f+1 members agree and the client soon stops relying on the liar.
This is one run for each, of `redis-benchmark` on 200 keys in a group of four:

| Liar | Reads | Its dissents | Its delays |
|---|---|---|---|
| `stale` | 46,752 | 5 | 4 |
| `absent` | 50,951 | 33 | 3 |
| `false-refusals` | 54,214 | 0 | 1 |

An honest replica that lags has some too, so no threshold separates them.

## Fix

A gateway makes the checkup that `status` makes, and reports `replica_failed_checkup`. `QuorateReplicaFailsCheckups` fires after ten minutes of that. A scrape begins a checkup if the last one ended a minute ago, so there is nothing to set up,
and a gateway that nobody monitors makes none. A liar that tells the checkup's sessions from others, or lies rarely, still passes, as it passes `status`.

Counting every column of a lookup against the agreed one was rejected. It is work on the data path, and the columns that come after the quorum are dropped unread.

## Cost

Once a minute, a monitored gateway opens one more session to each replica, lists a few pages, reads up to 33 keys of each group, and asks for a commit. Nothing on the data path changed.

## Tests

`liar_metrics` in `crates/quorate-lab/tests/cluster` runs the three liars as real processes, and `deploy/alerts.test.yml` has the rule. All three fail if a checkup names nobody.

## What a tester then found

An independent tester of this fix, a model, gave a gateway a credential that had not been shared, and all four honest servers failed its checkup. Now nobody fails in a group where more than f would. `nobody_is_blamed_in_a_group_where_more_than_f_fail` fails without that rule.

One honest server also fails while a full disk, a quota or an unfinished rotation keeps it behind. That is left, since it does show old records, and a liar could claim any of those causes. The manual names them beside the alert.
crates/quorate-client/tests/library/checkups.rs shows the full disk, the rotation and the liar that passes.
