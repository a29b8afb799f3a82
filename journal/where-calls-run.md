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

The tester's script has 5,000 writers of eight keys. Beside 500 reads of 17 keys a second they kept 107% of their rate with no error. The old build kept 60%, and beside 20 reads of 1,000 keys failed 1,735 increments.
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
