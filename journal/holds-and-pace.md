# The holds and the pace of a restore point

## The problem

[On 48 groups](two-billion-keys.md) at 40,000 writes a second, the rounds levelled off at 220 to 500 ms. A point had one hold of 230 ms, so none was added.
On one group at a round trip of 30 ms, none was added either. That had been put down to the hold too, but a trace showed another cause.

## What the traces showed

All figures here are single runs on eight cores, of which the host took about half. That made a fair imitation of the large run's machines: on eight groups at 10,000 puts a second, lists took 50 to 110 ms, and the rounds levelled off at 280 to 520 ms.

| Cause | Trace |
|---|---|
| A hold must cover the last round's changes, then the writes that were on their way, and then a round that changes nothing | Held rounds of 283, 202 and 110 ms, and of 290 and 107 ms |
| Gets hurried only once a round had failed to shrink. Beside a queue that writers keep, the first round had 256 gets in flight | It read 6,000 keys a second beside 35,000 writes, so the second round would have had six times its keys |
| The hold began just after a round that had failed to shrink, which is when the backlog is largest | A round of 525 ms left it 6,011 keys, where the one before had left 4,270 |

## The design

- **A hold may last 700 ms.** It is released as soon as a round has changed nothing, so its length matters only if it misses. A point that needed 100 ms still takes 100.
- **A point has three holds,** and its rounds go on while the members rest. It asks for the next only once all have rested, since they would otherwise begin at different rounds. A hold that every group refuses does not count.
- **A hold follows a round that was no longer than the one before,** after three that have hardly shrunk. None follows a round of over twice its length, since it would only delay the writers.
- **Gets hurry within a round,** whenever they read less than three times as fast as the changes were made. That replaces hurrying after a round.

| Option | Verdict |
|---|---|
| Size the hold from the last round and three listings | Not built. A hold that is sized too short is wasted, and one that is too long is released, so the longest is always best |
| Delete the twelve round trips | Past a round trip of 60 ms they give more than 700 ms, and such backups would have lost their points |
| Always hurry | Live calls would wait behind every step, even at rates that need no hurry |
| Judge the pace by the floor's age | An idle namespace's floor is old, so a burst after a pause would not be hurried |

## What each gained

| Run | Before | After |
|---|---|---|
| The longer hold alone, on eight groups at 10,000 puts and 100 payments a second | Not run. Both of its holds under load took longer than 230 ms | Holds of 600 and 400 ms, and no point skipped |
| Hurrying, on one group at 30 ms beside about 35,000 writes a second | 6,000 keys read a second | 29,000 to 48,000 |
| Both, on that group at 20,000 writes a second | Not run | A point each 17 s, with holds of 410 and 390 ms |

**At 40,000 writes a second it still added no point** on those cores, which also ran the servers, two gateways and the load. It read hardly faster than they wrote, and 100,000 keys a second once they had stopped. So the known issue stays until a machine with its cores to itself has shown otherwise.

A wrong guess was that the client's limit on operations in flight capped the reads. It is far higher, and the backup's main thread used a fifth of a core.

## The cost

Writes can wait 700 ms where they waited 230, in the cases that had no point before. A backup was stopped for 250 ms in each 300, so that its holds ran out, beside 100 payments and 500 puts a second. The longest gap was 740 ms, and nothing failed.
A step at a high rate of writes takes a larger share of the servers, for a shorter time.

## A later rerun

These are single runs of a release build, on eight cores that also ran the servers, two gateways and the load. The host took a third to a half of their time.

| Load | Points | Holds | Writes that failed |
|---|---|---|---|
| 15,000 `SET`s a second on eight groups, `--every 5s` | All eight | 54 to 191 ms | None |
| 20,000 on one group at 30 ms | One each 11 to 15 s | 250 to 270 ms | None |
| 33,000 there | None in 40 s. Its rounds fell from 6.7 s to 2.9 s | None | None |
| 200 payments a second to one merchant at 40 ms, `--every 1s` | One each 2 s, and one after 4.5 s | 100 to 195 ms | None of 6,000, and none of 3,000 with no backup |
| The same, but the backup is paused in each hold | Not counted | Five of 700 ms | 9 of 7,000, all in one hold |

So the rate of writes is no limit by itself. At 33,000 the cores were full, and the backup read 45,000 keys a second.
The nine payments were refused after 800 ms. By reading, the one slow attempt raises the admission's estimate of the next by a third of the timeout, so that they seem too late. That was not changed.

The length of a hold stays, since one that is released costs nothing more, and 48 groups needed 600 ms.
The first round of each point also gets again the ten seconds of writes by which its floor trails. Sparing those would shorten that round, but not change whether the rounds shrink.
