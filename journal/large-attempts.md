# Large attempts that met each other stalled

## The problem

With ordered pipelines and two gateways, 8,192 callers of `SET` on 200,000 keys got 6,000 to 15,000 a second on two of eight cores, and every run failed thousands of calls. The wallet mix failed some too.

A gateway merges its [waves](ordered-pipelines.md) into attempts of about 2,000 keys, so any two attempts share about twenty. Counters showed up to 3,000 verdicts a second that a turn had *lapsed*. A turn lapses only if its holder is stuck, and there were three causes.

| Cause | Change |
|---|---|
| Members serve the lowest ballot first, but an attempt had a ballot for each column: one for each group and each 1,024 keys. With A1 < B1 < B2 < A2, each attempt held keys that the other could not recall | An attempt's writes are *joint*. Each takes the first ballot that any column was given after it was submitted |
| An attempt that had handed a turn back did not know that. It locked its other keys, and then waited for a rival that waited at those locks | The client tells its host of a lost turn, and the attempt waits for that key again before it locks any |
| A home gives 256 KiB of replies at most. It prepared a larger wave's keys and then refused it, and the origin ran that against the home | Once a gateway knows of rivals, its waves keep their replies within that |

The first two hold for any transactions of two clients that share two keys, and so also for payments across groups.

## Why a ballot can be shared

A ballot must not serve two calls of one key. A row notes the client's last counter whenever an operation joins it or a call ends, and takes only a column's ballot above that. To the members, an old ballot is a prepare that was slow on its way.

Other writes share a ballot only with the columns that leave in the same poll. An old one is likelier to be preempted, and a backlog would split each column in two.

## What was turned down

| Idea | Why not |
|---|---|
| Smaller waves, which seldom meet | On paper, eight connections of 170 keys meet about once a wave, and give 20,000 a second. So do large attempts that take turns |
| End a wave at its first contended key | That key comes after 28 others, on average |
| Have an attempt that meets a lock leave all its turns | It would prepare 2,000 keys twice, and send 20,000 messages to leave them |
| Take one lookup for a snapshot, if the same 2f+1 members agree on all its keys | It is wrong. At f = 1, let A hold a new x at its answer, and B get that just before its own. C and A may meanwhile give a new y to one reader, and B and C then the old x to the next. The lookup shows the new x beside the old y |
| The same, if those members call every key final | It seems right, since each write was chosen before the first honest member answered. But it covers only one lookup of one group |

## What is left

Waves that overlap still run one after the other, over the whole cluster, and a closed loop fails calls once its callers over that rate pass the timeout.
A turn can still lapse if one key of an attempt is preempted and takes a new ballot, or if a recall comes in the one turn of the loop between the last offer and the locks.

**With slow rounds, ordered bulk `SET`s through two gateways still fail.** These are 8,192 callers for 6 s, on eight quiet cores with a round trip of 30 ms. They need 5,500 a second to stay within the timeout.

| | `SET`s a second | Errors |
|---|---|---|
| Two gateways, three runs | 6,200 to 12,900 | 5,000 to 17,400 |
| The same, if no member of over 32 keys [leaves for a rival](attempts-as-columns.md#members-that-meet-a-rival). That was not kept | 8,400 | 13,600 |
| One gateway | 9,800 | 0 |
| Two gateways, unordered | 44,300 | 0 |

In the run that had counters, a quarter of the prepares were wasted, and one gateway ran no attempts after its fourth second. The other's rate then rose to 11,800. So the errors seem to come before both use one home.
One late wave fails all the writes behind it, which are two thirds of the errors. Three crowded cores fail calls with no added delay, for lack of CPU.

The next trial should send large waves of writes to one home from the first rival on, and keep them there.
