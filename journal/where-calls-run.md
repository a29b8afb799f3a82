# Where a gateway runs a call

## The problem

In 0.5.0 each gateway chose a key's [home](homes.md) from its own history, and a busy home left hot keys to other gateways. Three loads failed for that.

- Writers lost three quarters of their rate beside [wide `MGET`s](bugs/wide-mget-stalls-hot-writers.md).
- [At a national load](where-the-time-goes.md) a merchant got 146 of 1,200 payments a second. Its home's thread also served that gateway's own callers, and the transfers that only followed.
- Ordered waves stayed at one home for ever, once any key had been hot.

**All figures here are from eight cores of which the host took 40 to 55%,** in the quick profile. Gateways stood still for long enough to lose their keys in most runs. So only large differences count, and no target of latency could be checked.

## Wide reads

| Option | Verdict |
|---|---|
| On failure, lock all keys at the home | Not built. A thousand keys would take half of the home's places, and hold the hot ones for as long as all take to prepare |
| Send only what the snapshot would have locked | Built first. That is all keys if over a sixteenth keep changing. At 100 reads of 100 keys a second, 327 of 499 failed |
| Send the busy keys if they are at most half | 200 of 500 failed. Each read made six passes before it left, and then lacked that time |
| **Also lock at once if most keys of a pass have changed, and remember them for a second** | Chosen. 126 of 500 failed. A read is then two passes and one trip |

The tester's script has 5,000 writers of eight keys. Beside 500 reads of 17 keys a second they kept 107% and 72% of their rate in two runs, and none of their increments failed. The old build kept 60%, and beside 20 reads of 1,000 keys failed 1,735 increments.
That script's one process bounds the writers, at 7,000 a second. With four processes they made 16,000, and kept these parts of it. No increment failed, except in one run of three at 17 keys.

| Keys, and reads a second | Writers kept | Reads failed |
|---|---|---|
| 2, 500 at two gateways | 81% | None |
| 16, 500 | 60% | 29% |
| 17, 500 | 39 to 50% | 33 to 72% |
| 100, 100 | 67% | 25% |
| 1,000, 20 | 88% | None |

Seventeen keys now behave as sixteen do. What remains is that a locked read takes a turn at each key, between two writes that each serve thousands. A read waits for up to two such cycles, which took 400 ms each here, and holds its places meanwhile.

## Which keys are hot

The home of the transactions announces its keys in the message that homes already had, and an origin knows it by its link. Updates alone don't renew that, so the key returns to its group's home after 7.5 s.

A busy home now keeps every hot key, so few must be hot. Before, a home announced the leader of each transaction at its first use. A transaction with a payer who had once met a rival then made its payee hot too. Now a key needs eight uses in its term, and a second gateway.
With hot keys at one home, no leader has to be agreed on, so the count-min sketch is gone. So are the busiest key, the crossing transactions and their timer.

## Waves

A large transaction goes home while one of its gateway's last 64 was large and had a hot key. A home announces a key of a large transaction as soon as a second gateway uses it, so waves stay while their keys recur.

| Wrong guess | How it showed |
|---|---|
| Large and small transactions can be counted apart | Waves shrink under overload, and the small ones then ran at their origins. Ordered `SET`s fell from 2,800 to 1,700 and 1,900 a CPU-second. With the small ones kept too they made 2,874, beside 2,753 |
| An eighth of the large ones must be hot, as for followers | Waves of 100 keys among 200,000 left the home after 2 s, and cost half as much again |
| News can go with a link's ticks | With a long timeout those are seconds apart, and the key has two homes meanwhile |

Those waves of 100 keys still leave and return twice in their first 15 s, until enough keys are known to recur.
From a cold start at 30 ms and f = 1, 8,192 `SET`s in flight stayed at one home, and 17,000 to 33,000 failed in each of five runs of 6 s. The old build failed 23,000 and 45,000.

## A busy home

A home halves its share of the followers at each review that finds its thread awake for three quarters of the time, and keeps every hot key. Time awake replaced two signals: CPU time, which a machine that loses half of its time never shows, and the count of slow writes.
The home of the hot transactions also gives all single-key calls to a helper once its thread is awake for 60% of the time.

The load was 20,000 calls of the wallet mix a second, with 2,640 transfers between customers and 360 to one merchant, through four gateways, on one group at f = 1 with a liar. That overloads the machine. Each row is one run, before the engine's bounded wait for keys.

| Build | The merchant's payments served, a second | Failed, with the warm-up |
|---|---|---|
| Before | 238 | 1,238 |
| It keeps hot keys, and goes by CPU time | 286 | 684 |
| The same, by time awake | 193 | 1,334 |
| **The same, and its own callers move** | 353 | 656, and none in the last 4 s |

At 60% of that machine's saturation, the runs differed more than the builds. The last build failed 0, 0, 0, 26 and 48 of the merchant's payments in five runs, the second 0, 0 and 41, and the old one none in one run. Each burst lasted a second or two, and hit the other transfers too.
On twelve groups at f = 1, 48 replicas used up the cores, and a payment took 700 ms at 60% with the old build. It failed 140 there. **The target of no failed payment on twelve groups is not shown.**

Payments to Zipf merchants through two gateways made 1,181 a second and 398 a CPU-second, beside 941 and 425 before. Those are single runs, and the new one also has the engine's bounded wait.

A first version took any gateway that ran a follower for a home. On twelve groups all four then opened a helper, and the median get went from 131 to 292 ms. Only the home of hot transactions now does.
Dealing a helper's shares by group was not built, since it needs each key's id on the connection's thread.

A home was killed under 600 payments a second at f = 3, with three liars. The other gateways then failed 0 to 45 payments in five runs, and the longest took 1 to 1.7 s. Those were not traced. Payments also failed in those runs with no fault, so the host's share may be the cause.

## Beside a gateway of 0.5.0

The wire is the same. With four gateways of each release, writers beside reads of two keys kept 104% of their rate, and 12 of 500 reads failed. But a key can have two homes, as before, until all are upgraded.

- An old gateway locks wide reads for itself, and sends a key's updates by its own history.
- An old gateway sends hot keys past a new home that has left followers.
- An old home of the transactions renews a key for updates alone. New gateways then keep sending those there.

The last two are from reading.
