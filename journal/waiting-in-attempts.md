# How an attempt waits

Merged attempts failed or stalled in three ways: on [a key that expired](bugs/expiring-key-fails-its-attempt.md), on a key that a rival had, and [in a circle](bugs/updates-and-transactions-wait-in-a-circle.md).
A temporary trace gave each attempt's members, its outcome, and when each step ended.

The figures from real processes are single runs of the quick profile on eight cores, of which the host took 40 to 50%. So only large differences count. Rounds are counted on the tests' virtual clock.

## Keys that expire

48 pipelines of 32 commands ran on 5,000 keys through one gateway, with one `SET` in six.

| Build | With lifetimes of an hour: a second, and errors | With two seconds |
|---|---|---|
| Before | 3,200, and 1,000 | 1,700, and 2,000 |
| A lead from the first try, and the lesser part waits alone | 3,400, and 1,090 | 1,400, and 2,270 |
| Also, a wave locks each key that its client has locked | 6,200, and none | 2,400, and 1,058 |
| In place of that, it then prepares all of its keys | 5,900 and 6,100, and none | 3,300 and 3,600, and none |
| Also, the keys of separate commands need not expire together | 6,300, 6,400 and 6,500, and none | 5,100, 4,100 and 5,300, and none |

**The first guess was wrong for pipelines.** They were thought to form one attempt of a thousand keys, which a deadline then failed. Only 2 of 450 attempts ended so. Most had one member, and failed on a key that another wave had locked.

**Any key that an attempt wrote beside another counted as sharing its deadline,** so no writer could delete it for 100 ms more. Among a thousand keys one had always just expired, and each attempt waited that out. Only one transaction's keys are promised to expire together, so a wave of commands with one key each now leaves no such mark.
A wave that has gone to a home still does, since the link does not say whether it has an `EXEC`. Comparing the deadlines in place of that would not do: the `SET`s of one wave count from one time.

The pipelines then kept 82%, 64% and 81% of their rate, short of the 85% that was wanted. What remains is the lead, of which locking needs about half, and the deletes of expired values.

A merchant whose payers have rate limits failed none of 17,854 payments at 60% of its capacity, from five seconds after a pause on. Nine of its 234 attempts, mostly large ones, were still overtaken by a deadline. So the lesser part now also has the keys that are due within as long again as the prepares took.

## Keys that rivals have

The design was to wait as long again once half of the keys are found, and then go on without the lesser part. It was not built, since it would leave out for ever a member whose key is in a slower group. So an attempt still leaves out only keys on which it has met a rival. Four things changed.

- A meeting counts for two seconds, and not three rounds. A key may wait behind its own client's tidying, which reports its rival only once.
- A member that had been left out four times was then waited for without end. Now the wait doubles, up to half a patience.
- Attempts that read in waves, or prepared their keys again, left nobody out. Now all do.
- One wide member, such as the spill of the merchant's history, had the whole attempt read in waves and prepare again. That took up to 330 ms more in a third of a busy merchant's attempts. Now the wide members must be the greater part.

These are the rounds that payments take in `homes_that_share_their_payers_keep_up`, by how long the others wait for a member that has been left out n times.

| Rounds of waiting | Median, 90%, 99% and longest | Failed, of 12,000 |
|---|---|---|
| 2^n | 7, 13, 22 | 2 |
| 2^n / 2 | 6, 11, 20 | 2 |
| 2^n / 4 | 5, 9, 19 | 5 |
| 2^n / 8 | 5, 7, 17, 30 | 0 |
| **The same, and an attempt gives way only if it can leave nobody out** | 5, 6, 16, 21 | 0 |

Waiting longer for the few makes their rivals wait too.

**This did not cure the merchant whose customers pay each other.** Beside 3,000 such callers it lost 79% of its payments before and 80% after, and the others 48% and 41%. Few of its attempts waited for a rival on those cores. Most payments were refused at the home's admission, where they share one queue with that gateway's own callers and its followers.
Letting a hot key's transactions pass that queue was not tried, since an overloaded merchant would then starve the rest.

[The cold start](bugs/first-calls-of-a-script-never-go-home.md) had another cause too.

## Circles

| Option | Verdict |
|---|---|
| Let an attempt's write pass its client's update | The trace showed that few stalls had that form |
| Run a key's updates as members while it has transactions | Earlier updates would still be ahead, and preemption parts the ballots too |
| Take turns in the order of the ids | A round for each key, with no rival too |
| Give up all turns after a wait | The attempt would lose its place in a long line, and starve |
| **After two rounds, go to the back at the contested keys with higher ids** | Chosen. It keeps its place where it waits, and prepares again meanwhile |

With three gateways and no home, calls over 250 ms fell from 34% to 2%, and the rate rose from 58 to 110 a second. The same load with no update served 133.
