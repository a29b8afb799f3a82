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

## Slow rounds

With slow rounds, ordered bulk `SET`s through two gateways often failed in their first two seconds. [The last changes](#the-first-window) made that rarer. These runs came before any change below. They are 8,192 callers for 6 s, on eight quiet cores with a round trip of 30 ms. They need 5,500 a second to stay within the timeout.

| | `SET`s a second | Errors |
|---|---|---|
| Two gateways, three runs | 6,200 to 12,900 | 5,000 to 17,400 |
| The same, if no member of over 32 keys [leaves for a rival](attempts-as-columns.md#members-that-meet-a-rival). That was not kept | 8,400 | 13,600 |
| One gateway | 9,800 | 0 |
| Two gateways, unordered | 44,300 | 0 |

One late wave fails all the writes behind it, which are two thirds of the errors. Three crowded cores fail calls with no added delay, for lack of CPU.

### The trace

Each gateway logged every wave's size, duration and route. Each had four connections of 1,024 callers, and a wave holds at most 661 of these `SET`s. So a command waits for up to two waves, and runs in a third.
At one home, waves take about 300 ms and leave 500 ms or more to spare. Three things used that up.

| Cause | What the trace showed | State |
|---|---|---|
| Waves did not go home | The roster was complete after 350 ms. But large waves meet at other keys each time, so few had a key that was known to be hot. For 3 s they ran at their origin, and many were recalled after an eighth of the timeout. Those took 430 to 1,500 ms | Fixed. Once a gateway knows of others, a transaction of over 64 keys counts as having a hot one |
| The window starts small, and unevenly | One connection takes 381 of the first 512 commands. Two others run waves of 8, 8, 24 and 56 for half a second | [Fixed](#the-first-window) |
| The move to one home is slow | The waves that began before the roster was read still contend with the home's, and both take 600 to 900 ms. The window takes that for overload and narrows, just when the commands that waited need large waves | The window now has the room to narrow |

### What each change gave

These are `ORDERED=1 LOADS=set KEYS=200000 SETTLE=3 DURATION=4 bench/main-job`, with `--rtt 30` added to its cluster, on eight cores of a busy machine. The builds had no LTO. The rows marked * had a log of their waves, and a limit of 32 keys.

| | Runs | `SET`s a second | Errors in each |
|---|---|---|---|
| Before, with the log | 3 | 6,300 to 9,700 | 7,967, 13,064, 7,769 |
| Large transactions go home. This was kept | 3 | 8,500 to 12,600 | 0, 1,024, 3,072 |
| The same* | 1 | 10,400 | 1,522 |
| That, and a quick wave [widens the window by its share](../experiments/window-shortfall.patch) | 10 | 7,700 to 13,600 | 0 in six; 1,024, 2,547, 3,072, 9,216 |
| Home, and the window never holds a wave below 661 commands* | 1 | 11,000 | 0 |
| Home, no window, waves of 512 KiB and a longer lull* | 1 | 8,100 | 5,251 |

In the two failing runs that were traced with the first change and a window, the first error came 1.7 s after the start. The window's patch has too few runs to show a gain, and was not tried under overload.
A floor under the waves also had no error in two runs on an empty store. But it would switch off the control of overload, so it was not kept.

With no added delay, the kept change served 27,900 and 21,100 `SET`s a second, against 27,000 and 20,000 in the runs that alternated with those. An earlier run gave 18,800, and 51,400 of the wallet's mix, where two without it gave 39,400 and 44,800. None had an error.

Each large transaction makes its leader hot. So a gateway that has met a rival uses the home for as long as it keeps sending large ones, even if the rival has gone.

`large_transactions_go_home_at_once_although_none_of_their_keys_is_hot` failed before the change.

## The first window

The home serves about 12,000 of these `SET`s a second at 30 ms, so 8,192 callers take 680 ms of their 1,500. The move to one home takes 300 to 600 more. That leaves no time for a window that starts at 512 commands and doubles with each round.

Each trial started two new gateways in front of one cluster, and logged each wave's *slack*, which is the time that its oldest command had left at its end. That tells a near miss from a safe run, where a count of errors needs dozens of runs.
The builds had no LTO, and ran on eight quiet cores of a busy machine. The stores were in memory.

| First limit, in commands | Other changes | Runs that failed | Least slack of each other run, in ms |
|---|---|---|---|
| 512 | None | 2 of 6 | 27, 38, 42, 232 |
| 512 | An equal share* | 2 of 3 | 45 |
| 1,024 | All below | 1 of 3 | 68, 269 |
| 2,048 | All below | 2 of 6 | 185, 310, 311, 362 |
| 2,048 | All below, and the window narrows only after 840 ms | 1 of 3 | 474, 559 |
| 4,096 | An equal share, and waves of 1 MiB | 1 of 3 | 199, 295 |
| **4,096** | **All below** | **0 of 19** | 121 to 722, with a median of 470 |

Those marked *, and three of the first row, had dead gateways in their roster. Most runs of the rows with all changes also let the client admit two or four times as many keys at first. The five of the last row that did not had 206 to 604 ms, so that seemed needless. [It was not](#what-still-fails).

| Change | Why |
|---|---|
| With ordered pipelines, the limit on load starts at 4,096 commands | The first round is slow, since the gateways contend. The limit then narrows by half of that round's load, and still has room for all that waits |
| A wave gets its equal share of the limit even while others hold more, up to twice the limit in all | The last connections ran waves of 8, and each took as long as one of 400 |
| A connection's first waves have at most 768 commands and 256 KiB. Quick ones raise that to 2,048 and 1 MiB, and a home takes 1 MiB | The first keeps the wider window from sending one pipeline's 2,000 writes to a slow cluster at once. The second lets a wave take all that waits, and makes a wave of reads as large where the gateway has rivals |
| A home does not count large transactions as slow writes. One that has a hot key [crosses](homes.md#shares) | **Nobody had suspected this.** Waves wait for each other's keys, so most took a quarter of the timeout. The home, at about 60% of a core, took that for a lack of CPU and left a quarter of its keys to the other gateway. The two then contended again, and a run failed a second after a good start |

Having every large transaction cross would be simpler. But an import of new keys beside live traffic would then keep a full home from ever leaving keys.

**What it costs.** A new gateway now assumes that the cluster does 2,700 ordered writes a second, if six or more connections begin long bursts at once. It assumed 340. After one slow round it has learned better. A pipeline of over 4,096 commands still starts with 16.

[The bug](bugs/ordered-load-fails-as-it-begins.md) lists the tests.

### What still fails

**Those 19 runs were too few.** One of the next eight failed. Two waves that had been recalled waited for the home's 2,048 places, behind younger waves, and were refused with 420 ms left.
Twice the places for every transaction failed two tests of overload, which show that a slow cluster can't take such a first burst of payments. So only waves may always fill one attempt.

| Build | The machine | Runs that failed |
|---|---|---|
| Twice the places for all | Load of 40 to 90 | 1 of 23 |
| **Waves may fill an attempt** | Load of 45 to 130 | **4 of 24**, each with 1,000 to 1,900 errors |
| The same | Its memory was full, and an idle gateway of an earlier build was in the roster | 7 of 16 |

Where the first two alternated, each failed one of eight. Nine more runs shared their cores with a compiler, and two failed.

The three that were traced in the second row have one pattern. A first wave waits for the other gateway's keys, is recalled after 400 to 750 ms, and reaches the home behind second waves that are younger. It then waits for an attempt or two of 350 to 500 ms each, where a quiet machine takes 250.
The next step is to run the oldest wave first at a home, or to have a wave wait for the roster once its gateway has met a rival.
