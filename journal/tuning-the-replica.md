# Tuning the replica on ballots

## The problem

[As first served](serving-ballots.md#cost), a put cost 2.4 times the CPU of 0.3.0's, and a get straight after puts 1.9 times. The targets were 1.3 times 0.3.0's puts per CPU-second, 1.5 times its gets and 4 times its `SET`s.
The replica's changes reach none of them.

## What each change gained

These are shares of ten servers' CPU, from one profile before and one after, on four cores of an overloaded machine. Rates were not measured for each change alone.

| Change | Workload | Before | After |
|---|---|---|---|
| Forwarded votes are checked only once the batch's receipts are late. A vote that is not checked is not counted, and watchers check their own | Wallet, 200 in flight | Checking threads 24% | 0.6% |
| Replaced headers lie in a queue with no index, since few are ever asked for | Puts | 6.7% | 1.6% |
| A counting filter of open tops lets a get skip the acceptor's table | Gets after puts | Acceptor 19% | 6% |
| The filter is prefetched for a write | Puts | 3.3% | Under 0.6% |
| A column copies the fingerprint of a key at rest, and listings skip such keys the same way | Gets | | Within the noise |
| A follower may open 8 sessions, and then one every 4 s, while there are clients | Puts beside liars that start again | Feeding took up to its whole share | Not measured alone |
| Final tops leave the table 1,024 at a time | Gets after puts | p99 of 12 to 20 ms | Not measured alone |

## All together

These are three alternating runs on eight cores of an idle AMD EPYC virtual machine, with three liars of the attack `mixed`. The prefetch of the filter and the copying in columns came later.

```sh
KEYS=200000 SETTLE=8 DURATION=5 \
RUNS="put-uniform:library:8192 get-uniform:library:8192 put-uniform:gateway:8192 wallet:library:200" bench/cpu
```

| For each CPU-second of all processes | Before, 05064b9d | After, ae2db672 | Ratio of the medians |
|---|---|---|---|
| Puts | 7,619 (7,494 to 7,710) | 9,570 (8,420 to 9,662) | 1.26 |
| Gets, straight after the puts | 53,723 (53,569 to 54,270) | 78,706 (50,047 to 80,885) | 1.47 |
| `SET`s through the gateway | 8,963 (8,636 to 9,031) | 9,566 (8,954 to 10,349) | 1.07 |
| Wallet calls, 200 in flight | 3,328 (3,281 to 4,086) | 5,166 (4,926 to 5,286) | 1.55 |

One run of gets gained nothing, and the cause is not known. The ranges for `SET` overlap. Against 0.3.0's figures from an earlier sitting, puts are at about 0.5 and gets at 0.6.

## What stands in the way

With no liar, in single runs of one sitting on those four cores:

| Ten servers' µs for each | 0.3.0 | Ballots | With `commit_interval_us = 3000` |
|---|---|---|---|
| Put at saturation | 35 | 67 | 58 |
| Put, 64 in flight | 218 | 346 | 292 |
| Get | 2.6 | 4.5 | 3.7 |
| Wallet call, 1,000 unpipelined connections | 46 | 54 | 51 |

Gets commit nothing, so their last two figures show the noise. The default interval stays at 1 ms, since a longer one adds to a busy server's latency.

- A put has no peak left: the acceptor 23%, the disk's thread 16%, hashing 10% and compaction 8%. Only hashing and copying take over 2% in one function. The next step is a table of batches in place of a table of keys, which would be a second path through the rules on promises.
- Small batches pay for each commit and signature: the disk's thread 16 to 20%, Ed25519 10 to 17% and the kernel 11%.
- Under the attack `mixed`, 40 to 48% of the servers' CPU was the three liars' own. They take new incarnations and merge again and again, so figures with liars overstate what an honest server costs.
- A server under puts peaks at 271 MiB, against 118 MiB. Recent batches take 64 MiB, replaced headers 26 MB, and the table keeps each written key for 12 s. Nothing here reduced that.
- Clients spend more on a get than all ten servers do.
