# A liar's late values passed for a queue, for good

**Found by** a tester, a model, with a mock of one faulty server among four. A developer, a model, found the third cause by reading.

**How it showed.** The mock answered lookups at once, sent one true value every 20 ms, and sent the others after 850 ms. A third of all gets of 8 KB took over 500 ms, for as long as it liked. At the mock's own provider nearly all did.

**The causes, and their fixes.**

| Cause | Now |
|---|---|
| A lookup waited while f+1 members kept giving large values, although the others gave theirs at once | Their values must also have waited half as long as this lookup |
| If the client asked only its own provider for values, that member's word was enough, and cost it nothing | It still waits, but each such lookup adds the usual penalty for a late value. Others then take over |
| The time allowed for a value from disk came from each member's last deferrals, however old. After one slow spell, a liar could hold a third of all gets, of any size | Those times halve every ten seconds |

**Options that lost,** on paper.

- Always asking for f+1 witnesses would make a client with a provider and a slow link fetch every value twice.
- One copy from another member proves nothing. On a link that its sessions share fairly, it overtakes a true queue too.
- A penalty of the whole wait would send an honest client to other providers for over a minute after one large `MGET`.

**Tests.** The three of `tests/hostile/late_values.rs`, one for each cause. All failed before, the third with 31% of slow gets. `a_burst_of_large_gets_fetches_about_one_copy_of_each` still holds the other side.

**The cost.** A client cannot tell its provider's lying member from its own saturated link. While large values keep queueing in that link, it fetches many of them from other providers. A liar may still be about three times as late as the slowest honest member with no penalty.
