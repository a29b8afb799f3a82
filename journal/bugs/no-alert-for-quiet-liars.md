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
and a gateway that nobody monitors makes none.

Counting every column of a lookup against the agreed one was rejected. It is work on the data path, and the columns that come after the quorum are dropped unread.

## Cost

Once a minute, a monitored gateway opens one more session to each replica, lists a few pages, reads up to 33 keys of each group, and asks for a commit. Nothing on the data path changed.

## Tests

`liar_metrics` in `crates/quorate-lab/tests/cluster` runs the three liars as real processes, and `deploy/alerts.test.yml` has the rule. All three fail if a checkup names nobody.

## What a tester then found

An independent tester of this fix, a model, gave a gateway a credential that had not been shared, and all four honest servers failed its checkup. Now nobody fails in a group where more than f would. `nobody_is_blamed_in_a_group_where_more_than_f_fail` fails without that rule.

## Behind, or stale

One honest server also failed while a full disk, a quota or an unfinished rotation kept it behind, and the manual's advice was to replace it. That was first left, because a liar could claim any of those causes.
But a claim need not acquit. Such a server is now `behind`, with the number of tested keys that it lacks and its cause. It still makes its group `degraded`, comes off the margin, and is not relied on by `can-stop`. `QuorateReplicaBehind` fires after half an hour, whichever causes it gives.
Only a server that gives no cause is `stale`. During a rotation, a liar that hides old records is therefore `behind` too.

## A liar that knows a checkup

A checkup asked for a status and a listing, and read with a request that gets rarely make. A liar that was honest in just those sessions passed.

`status` now reads its keys again with lookups, over new sessions that ask nothing else. A gateway also takes a uniform sample of the keys in its live lookups for two seconds, and gets them again through its own client, in the same batches as the application's. A tap in the client's driver records every member's answer, also those that come after the quorum.
A member is named if it differs in at least three rounds over two seconds, while 2f+1 others give one unchanged fingerprint. So writes in flight blame nobody.

| Rejected | Why |
|---|---|
| Judge the sampled read itself | An honest member often differs on a key that is being written |
| Send lookups of its own on the live sessions | Their request ids would give them away |

A liar still passes if it lies rarely, or only on keys that were not read in the last seconds.

A checkup costs one more session and one lookup for each replica. A gateway's also makes up to 32 gets, and more while a member differs. Outside a checkup, the tap costs one load of a flag for each message.
crates/quorate-client/tests/library/checkups.rs has the full disk, the rotation, both liars and a key that keeps changing. The quota's claim is checked only as far as the replica's report.
