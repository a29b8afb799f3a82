# A watermark passed a saved write that a peer had listed

**Found by** a sweep of a583df2d. Seed 10237707 failed the check `Watermark`. The check was right.
The fault came with 7891e26e, so 0.4.0 has it and earlier releases don't.

**How it showed.** Member 1 lied. Member 0 followed member 2, and had no room for the new write.

| Time | Event |
|---|---|
| 3.3186 | Member 2's store shows a commit with the new write. The report of that commit is late |
| 3.3204 | Its listing names the new write. Member 0 notes a hint, and its cursor passes the write |
| 3.3247 | Member 2 answers the lookup with the *old* write. Member 0 holds that, and drops the hint |
| 3.3914 | The receipt has come, but member 2 no longer has the batch. Member 0 leaves it to another listing |
| 3.5674 | That listing begins at the cursor, so it leaves the write out |
| 3.8486 | Members 1, 2 and 3 have voted, so the write is saved |
| 4.0860 | Member 0's watermark is past the write, on the sessions of members 1 and 2 |

No client got a wrong answer in that run. By the [two tests](../../crates/quorate-protocol/README.md#two-tests-rulestallyrs), one could have: member 0 and the liar are f+1 holders of the old write with watermarks above the new one, so the old one is current.
A get could then return it, and a lookup could put it in place of the saved write. Neither was shown, in the simulator or on real processes.

**Cause.** A listing reads the store, which shows a commit before the replica hears that it has landed. A lookup reads the acceptor's table first, which keeps the older top until then.
A follower replaces a hint with the top that the peer shows next, because a peer's tops are taken never to go back. Here they did.
The receipt usually makes up for that. It does not if its batch is gone, if it comes before the listing ends, or if the session breaks first.

**Fix.** A follower's lookup shows the store's top whenever that is ahead, as a copy of unknown ballot. It already did so for a key whose older top had left the table. Clients are answered as before.
A change stream reads listings too, but a get settles a listed top only if it returns that very write.

| Option | Why it lost |
|---|---|
| Hold the cursor back | A receipt that comes during the same listing still gives no hint |
| End a listing before commits that have yet to land | Such a commit has taken the key's older top out of the feed, and that may be a saved write |
| Let listings or lookups wait for the commit | A new wait, which a busy key could prolong |
| Never replace a hint | A listing's loose bound would keep a rewritten key in lookups until the minimum ballot passes it |

These were weighed, and not built.

**Test.** `a_lookup_never_takes_back_a_top_that_a_listing_has_shown`, which failed before the fix, with the mutant `lookup-behind-a-listing`.

**Cost.** A lookup that falls between a commit and its report learns less from that peer, and may be repeated.
