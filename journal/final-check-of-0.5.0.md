# The final check of 0.5.0

A tester, a model that wrote none of the product, listed [the promises](../docs/promises.md), recorded clients on the release programs under faults and liars, and checked each record.
**It found no loss and no wrong answer.** Its own 39 runs had 1.53 million successful calls, 311,000 that failed or ended unknown, and 1,014 faults, of which 65 were power cuts.
**`tests/promises/run` does not pass:** `drops` fails on memory, and `storm` ran out of time in one of two runs.

The programs were those of 0bdc85c1, and of 9cae0601 for backups, restores and upgrades, with one more run each of the first two loads below. The two differ in backups and three messages.
The last build, 7b681c58, changes one line of the index's growth. It had `drops` and four further runs, with 143,000 successful calls under 105 faults and no anomaly: every kind of request and payments at f = 3, a full index, and an upgrade from 0.4.1. The other counts here leave those out.
The library's callers were built from the same commits in the quick profile. The loads had new seeds, and the repository's stages their own. Most runs took one to two minutes, on one machine whose load was 60 to 120.

## The loads

Each group had f liars, except in the salvage, which had one, and in the upgrades, whose liars came after the last step. Servers were killed, paused, cut off, slowed and rebooted, and their disks emptied, set back, damaged and filled.
Gateways were killed, frozen, cut off and restarted in place. Maps, data keys, credentials, quotas and clocks changed. A power cut shut down ext4 on a loop device with no flush, under one server, a group or all.

| Load | f | Runs | Successful calls | Faults | The check |
|---|---|---|---|---|---|
| Every kind of request, by gateways and the library | 1, 3 | 4 | 58,300 | 145 | One serial order agrees with real time. Streams, scans, exports, backups, lifetimes, certificates and audits agree with it, and no disk or log has a name or a value |
| Payments and appends, in pipelines of up to 400 | 1 to 3 | 7 | 313,400 | 219 | The books of 50,900 orders add up. That serial order also has each connection's, and no write follows a failed one. One run had unordered pipelines |
| Hot keys through 6 or 8 gateways | 1, 3 | 3 | 16,200 | 238 | An update counts once, where its reply said, and never after a settle |
| Pipelines of megabytes on shared keys and lists. One run had cold gateways and a round trip of 30 ms | 3 | 2 | 347,500 | 20 | Each replaced value and each element is seen once, and in order |
| Users and blocking pops, over TLS, TCP and a Unix socket, through 17 restarts in place | 3 | 1 | 51,500 | 49 | 18,200 forbidden calls change and show nothing. New rights hold after a reload. Each of 1,600 elements goes to one caller. No dial is refused, and no unanswered plain command has run |
| Numbered transactions beside `backup --follow` | 1 to 3 | 6 | 32,700 | 164 | Each of 40 restores is one instant's state, at its point's time, and 6 of a prefix change nothing else. They ran in up to 7 shards, which were killed 130 times. 13 were of points that followed a skipped one |
| Sharded restores of 270,000 keys with long lists | 1 | 1 | 3 restores | 21 | The namespace is the point, also after a kill with a saved place |
| Power cuts of the machine that runs the tools | 1 | 1 | 7 jobs | 26 | A resumed import, export, backup or restore is whole, and so is one that had just succeeded |
| Restores of all disks, by the manual | 3 | 2 | 108,000 | 23 | Each key is as in the copies. Nobody is served before `reopen`, and a revoked credential never |
| A salvage with five lost disks, three old ones and one intact | 3 | 1 | 1,800 keys | | With `--trust`, no key changes |
| Upgrades under load from each of the five releases, and through all in turn | 1, 3 | 6 | 309,700 | 55 | Every key, and the first release's backup and certificate |
| Large overwrites while 60 files were compacted away | 1 | 1 | 141,700 | 11 | Each key has its last saved value, after power cuts that also hit starts |
| A full index, and mixed sizes at a quota | 2, 1 | 2 | 151,800 | 33 | A refused write never shows, and reads and deletes go on |
| The change stream after 14 crashes of writers | 3 | 1 | 1,900 | 10 | It has each saved write, or a later one |
| A pipeline behind another gateway's fast clock | 1 | 1 | 240 pipelines | | No debit follows a refused credit |

One run of payments rolled 24 servers and 12 gateways, one at a time, between the release and quick builds of one commit. Before the freeze, one rolled between 4ffba7d4 and 2c5135ce.
Many calls failed, since the faults overlap and the machine was full. In the two runs of payments under every fault, and in the cold bursts, over half did, most of them as not applied.

## The promises

The brief's four promises are the first four.

| Promise | Checked by |
|---|---|
| A saved write is not lost | Every load's last read, and the stages `power-cuts` and `storm` |
| Reads are linearizable | The first two loads, and those stages, with 108,000 operations |
| Servers see no name or value | Searches of their files, 7 GB in `storm` alone. Not of the wire |
| Too many faults stop a group, and never mislead it | The outages and blackouts in those loads |
| A fault costs only time, and an old disk catches up first | The same, with emptied and old disks. Each run had to heal |
| An update takes effect at most once | Hot keys, payments and `abandoned-updates` |
| Every write ends as saved, not applied or unknown | Every load, and `unknown-outcomes` |
| Transactions and multi-gets are strictly serializable | The first two loads, and `transactions` |
| Clocks change no answer but expiry | The first load, the fast clock and `expiry` |
| Changing the servers, rotating and revoking lose nothing, and shut a thief out | The first two loads. One run of payments had mostly changes of the map |
| An operator's mistake costs no data | `careless` |
| A reader can't write, and users have only their rights | The first load, and that of users |
| Certificates verify offline, and audits blame no honest server | The first load, and `storm` |
| A dead key never comes back | The first load, with a grace of 2 s, and `drops` once its bounds on size were lifted |
| Streams, listings and backups miss no key | The first load, and that of the stream |
| Restore points and exports are snapshots, and a restore that succeeds has put every key | The three loads of backups, and `restore-points` |
| A connection's commands take effect in order | Payments, large pipelines, users and `pipelines` |
| Damage is never read as an absent key | The first two loads, and `damage` |
| Reads and deletes go on when disks are full, and overload is refused | One run each of the first two loads, the full index and `quotas` |
| Stored data opens under later releases | The upgrades, and `upgrade` from 0.4.1 |

## Planted faults

Each checker was given copies of a clean record with one fault each, such as a lost or doubled write, half a transaction, a stale read, two keys out of order, a shown secret or too old a point.

| Checker | Rejected |
|---|---|
| Every kind of request | 30 of 30 |
| Payments and pipelines | 10 of 10 |
| Hot keys; users and pops | 8 of 8 each |
| Restore points; owned keys, as in upgrades, restores of disks and full indexes | 6 of 6 each |
| Large pipelines; sharded restores; the stream | 4, 2 and 1, which is all |
| The tools' power cuts, the salvage and the preempted hot writes | None was planted |

Two plants were missed once each, and both were wrong. One called an increment refused where an unknown one could take its place, and one put the failed write in an earlier pipeline. Mended, both were rejected.
Real faults were caught too: three liars at f = 1 gave 118 lost writes, and power cuts with no `fsync` gave 510. Programs with [either](bugs/write-follows-a-refused-one.md) of [two](bugs/placeholder-waits-for-consent.md) fixes taken out failed their loads.

## What it found

| Find | State |
|---|---|
| **`drops` fails.** A minute after 160,000 keys had gone, a replica kept 151 MiB in one run and 177 in another, where 113 are allowed. It fails on the last build too | [Open](allocator.md), and the stage is not loosened. With that step skipped, no key came back after a power cut, a rebuild or a move |
| The index then kept 200 KiB, where 122 are allowed | Fixed by taking its doubling out again. It keeps 149 KiB, and began with 147 |
| **`storm` failed on 0bdc85c1,** with its rotation at 77% after 90 s. The change of the map had taken most of that time | The [known issue](bugs/rotation-outlasts-the-check.md). Its 38,000 recorded operations were linearizable, but had no last read. On 9cae0601, with a lower load, it passed in 39 s |
| Ordered pipelines had outdated two stages. `drops` waited for ever, since a status record stayed. `unknown-outcomes` stranded no increment, so its control no longer failed as it must | Both now use unordered pipelines there, as 0.4.1's were. A second reader found their scenarios and verdicts unchanged, though they no longer run the default. `pipelines` and `restore-points` are new stages |
| A salvage brings dropped keys back unasked if their only witness is down and declared | [Within the promise](doubted-keys.md#a-second-reading), and now in the manual |
| A test of restarts could not see a doubled call | [Fixed](restarting-a-gateway.md#a-second-reading-of-the-test) |

The other 14 stages that were run passed, once each, and `restore-points` on both builds. Three of them are controls that must find wrong answers.

About 80 runs on earlier builds of the day had no wrong answer either, and the 22 scripts of 0.4.1's known bugs passed three times each on 4ffba7d4. Two of those runs stalled as documented, and so were not checked to their end.
In one a newcomer died during a switch, beside a liar that called itself lost. In the other, a member with less memory than its peers held up a revocation or rotation. The other alarms were faults of the tester's scripts.

## The changes since 4ffba7d4

The tester read the changes to the product and to existing tests, and found no way to break a promise. It aimed runs at these:

| Change | Why it holds |
|---|---|
| Columns and batches outlive a map with the same voters | Only the next map counts, and every promise and vote is asked for again |
| A large attempt validates by fingerprints | An intent, a deadline or any other fingerprint still takes the full get |
| A backup goes on from a missed hold | A newer map and a gap stay noted in its feeds, and its clocks are read again |
| Wider first windows, waves of 1 MiB, and refusals of ever smaller writes | They change only sizes, and which writes are refused before they are sent |

No test now allows a loss or a wrong answer that it ruled out before. These tests changed their verdict or their load:

| Test | Verdict |
|---|---|
| The simulator's check that a write counts once | Sound. It allows one more case: a value that a restore left open stays open through another group's restore. Keys that are restored again are judged as before |
| `many_pipelines_merge_fewer_calls_while_those_are_slow` | With order it has eight times the connections and the same bounds for each, as the first window is eight times wider. So it allows what that change chose. It has no fault |
| `a_round_gets_each_id_that_its_lists_do_not_confirm` | Its verdicts on ids are the same. Its bound of five runs became the new rule for merging, which allows more runs, so it no longer bounds their number directly |
| `a_stream_of_appends_has_each_element_once_and_follows_any_other_edit` | **Looser on when a short list gets pages,** which may now take 420 more pushes. Nothing promises that time. It then demands the same, and every element is still checked, so the change is sound |
| `with_no_writers_a_peer_that_keeps_taking_incarnations_is_listed_once_for_each` | Its verdicts on the watermark are back. It demands one listing for each incarnation, where its first form demanded none, so that cost is real. Both forms are newer than 0.4.1 |
| `test_a_restart_in_place_loses_and_doubles_no_call` | [Strict again, over TCP](restarting-a-gateway.md#a-second-reading-of-the-test) |
| A busy home's share, the restores that are interrupted, a salvage beside leftovers, and the credentials of restored members | As strict, or stricter |

## Not checked

- Separate machines, real disks and real power cuts. Data lay in memory, and a cut never tore a sector. Only one run had a delay between processes.
- Size and rate. The tester's largest store had 360,000 keys and three groups, so long runs in a backup's table were hardly reached.
- A rolling upgrade between two releases, since only 0.5.0 has this wire. Earlier releases were built in the development profile, except 0.4.1, and had no liars.
- Secrecy on the wire, floods of connections, hostile namespaces, `import --from`, and a memory limit that the kernel enforces.
- Stock Redis libraries other than redis-py, and comparisons with Valkey. `tests/redis-clients` has those.
- The stage `upgrade-mid-rotation`, and most scripts that guard bugs from before 0.4.1.
- Races as deep as [the hot update that counted twice](bugs/placeholder-waits-for-consent.md). Random faults missed that one even with its fix taken out, and only a staged run met it.

The tester's loads are not in the repository, except for the two new stages.

The 22 scripts of 0.4.1's known wrong answers were also run three times each on 7b681c58, which has the release's code. All 66 runs passed.
