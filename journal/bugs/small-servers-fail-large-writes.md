# Small servers failed large writes

**Found by** a tester, a model, as a regression by [the bounds on memory](../memory-bounds.md).

**How it showed.** A hundred callers of three gateways set values of 500 kB, with no fault. On servers of 512 MiB, 9 to 34 of them ended as unknown in five seconds.

**The cause.** Such a server lets 10 MB wait for its disk, and 2.6 MB of one session. A client sends up to 16 MiB, by how long its batches take, and learned nothing from a refusal.

- Each new batch left at once, and took the room that a refused one was waiting for.
- A refused batch was sent again only at its timeout, which is three hedges. Behind large values a hedge is long, so it had only a few tries.

**The fix** is in the client, so the servers' bounds are unchanged. Once so many members have refused a batch that it can't be chosen, the client halves the bytes that it keeps under way, and sends the batch again within 200 ms.
The limit then grows by a sixteenth of the bytes that are saved. Refused writes count against it, so new ones wait for them. A liar's refusal alone counts only for a batch that is slow enough to lower the limit anyway.

| Build, on eight cores that had about half of their time | Writes that failed, of about 900, in each run |
|---|---|
| Before, with three gateways | 34, 49 |
| The lower limit alone | 11, 9 |
| With the earlier second try | 0, 0, 0 |
| Twelve gateways, before and after | 13, and 0 |

I had expected the lower limit to suffice. But the first burst is sent before any refusal, and its batches ran out of tries.

| Option | Verdict |
|---|---|
| A floor under the servers' budget | It breaks the bound beside a full index, and more gateways would fill any floor |
| Stop reading a session that has no room | It would help older clients too, but a slow disk would then hold up that session's reads |
| Begin with few bytes, and double them | It costs every cold start three round trips, and a disk that stalls later refuses a whole window all the same |

**Tests.** `a_client_sends_small_servers_little_more_than_they_have_room_for` had 121 refusals beside 377 votes without the fix, and 24 beside 482 with it. There are also two tests of `Bandwidth`, and `tests/known-issues/fixed/small_servers_fail_large_sets.py`.

**The cost.** After a refusal, the limit needs up to 250 MiB of writes to be full again. Clients that are never refused behave as before.

**What is left.** Clients of 0.5.0 still fail such writes on small servers of this release. With all hundred callers on one gateway, whose queue was then nearly a second long, 17 to 59 of about 650 writes were refused as overload, and were not applied. None was with 1 GiB.
Later, on cores that lost a third of their time, it was 13, 22 and 29 of about 620, against 4 and 0 with 16 GiB, at the same rate of writes. By reading, the refusals are the client's own: a batch that waits for room raises the usual time of a batch, and a queued write that has less than two and a half of those left is not begun.
Leaving such batches out would turn some refusals into unknown outcomes, so it was not tried. `tests/known-issues/by-hand/small_servers_get_large_sets_refused.py` shows it.

**Its kind elsewhere.** Refused reads and prepares are sent again at their first hedge, and their members' budgets last only a turn. They were left alone.
