# Serving clients with ballots

## The problem

[The acceptor](ballots.md) and [passes](passes.md) were tested with one poll after each event, and with no credentials, quotas or columns. The replica had to put them behind the wire, and keep its bounds on what one client can cost.

## Decisions

| Question | Choice | Why |
|---|---|---|
| A replica polls once for a burst, so a queued verdict could follow a later answer | An acceptor's notices are sent before it is asked anything that it answers at once | Polling after each event would poll the passes too |
| A column may wait for a commit, and a leave could overtake it | A session's later request about promises has its columns answered first | Columns of prepares still share a packet with votes |
| A column needs each top's state, and `entry` costs 385 ns | The index gives fingerprints alone, and the acceptor's table the rest | A top that is not in the table is final, and below the minimum ballot |
| An unreadable top | It is shown by its fingerprint, and only reads of it are refused | The index is intact, so a put can replace it |
| A batch of which some writes have no room | Those are declined, and the rest get a vote | A vote has a bitmap, so nothing is signed again |
| Room for identity writes | All of a quota's overdraft, and on a full disk a share of half the reserve | With a quarter, a burst that two members had accepted could not be repeated on the two full ones, and gets failed in one run of the tests |
| Room for writes from peers | Each draws on the disk's overdraft as it is staged, and none on a quota | Asking once for each lookup overran the reserve. A quota would stop the watermark |
| Recent batches of many namespaces | Past 384 MiB, whichever keeps the most gives up half | Forty namespaces kept 640 MiB. Equal shares would starve one busy namespace among many idle ones |
| Prepares that wait | They are bounded for a namespace, with extra room for short queues | The bound for each session is gone. Only a namespace's own writers can fill its queues |

Two bugs have their own entries: [listings that never ended](bugs/listings-never-gain-on-live-writes.md), and [a turn that held its key](bugs/long-turn-blocks-a-key.md).

## Cost

The target was 0.8 of 0.3.0's puts per CPU-second, and it is missed. These are three alternating runs on an idle 32-core AMD EPYC virtual machine, with three liars of the attack `mixed`:

```sh
KEYS=200000 SETTLE=11 DURATION=6 RUNS="put-uniform:library:8192 get-uniform:library:8192" bench/cpu
```

| For each CPU-second of all processes | 0.3.0 | Ballots | Ratio of the medians |
|---|---|---|---|
| Puts | 19,020 (14,534 to 19,353) | 7,870 (7,448 to 8,063) | 0.41 |
| Gets, straight after the puts | 134,400 (129,046 to 141,371) | 71,246 (65,731 to 76,307) | 0.53 |

Those gets find nearly every key in the acceptor's table, which keeps a key for 12 s. The steps below are single runs with no liar and 500,000 keys, on three cores of an overloaded machine. Its speed varied by over a tenth,
so the last column counts in units of the time that SHA-256 took in the same profile.

| Step | Ten servers' µs for a put | For a get, 11 s later | A put, in units of its hashing |
|---|---|---|---|
| 0.3.0 | 37 | 2.9 | 5.6 |
| As first wired | 120 | 23 | 19 |
| Listings that end, entries edited in place, lookups ahead of their use, and the store's states set by the word | 88 | 4.5 | 13.4 |
| A table that can be prefetched, and numbers for recent batches in place of weak references | 85 | 6.2 | 11.6 |

The changes within a step were not measured apart. The client took 22 µs for a put, where it took 9. What is left on a server has no peak: compaction 21%, the acceptor 19%, the disk's thread 17% and hashing 10%.
Most of the acceptor's share is trips to memory, since a write visits it five times.

[Later tuning](tuning-the-replica.md) has its own entry. These were not tried here.

- An uncontended key could do without its 270 B entry among the active ones. That would be a second path through the rules on promises.
- Making a write final probes the store's index again, which is about 4%. The store could remember where its open writes lie.
- A header adds 52 B that a record's size does not count, so compaction has less slack. By arithmetic, 9% more disk would cut its work by a third.
