# A renewal that was in time lost its keys

**Found by** an independent tester, a model. It came with [the fix for keys that expire](expiring-key-fails-its-attempt.md), and was in no release.

**How it showed.** Just after the servers had stalled for a second, a transaction renewed two keys 300 ms before their deadline. It needed 30 to 130 ms. In over half of the tries it waited for the deadline, and found both keys gone.

| Cause | Fix |
|---|---|
| An attempt with several deadlines took effect three rounds ahead from its first try, and a stall makes a round seem long | A first try has no lead if it may write a value that has a deadline |
| A member whose key was due soon left its merged attempt before its function ran, and waited for the expiry | Its function runs first. It stays if it renews or deletes such a key |

A member still leaves unseen if its key is due within a round, or within the time that the prepares took if that is less. Its lock would be late, which would fail the others.

**Not chosen.** Every such member could try at once and alone. But then each payment whose rate limit is about to expire would take the merchant's key for an attempt of its own. Only the function can tell a renewal from such a payment.

**A wrong guess.** A gateway declares the keys of its reads as written, to have them locked. So they lost their lead too, and a pipeline of 300 `GET`s failed again at 40 ms. The gateway now says how many keys it only reads, and over 32 keep the lead. So do snapshots.

**Tests.** `a_renewal_that_is_in_time_keeps_its_keys`, alone and merged with payments, and `many_locked_reads_leave_themselves_time_from_their_first_try`.

**Cost.** A wave that writes keys with deadlines may be overtaken once before it has a lead, as in 0.5.0. A renewal that stays and then locks too late costs its attempt one try. Neither was timed.

**What was left.** A renewal that was merged with members whom a deadline had overtaken shared their lead, as in 0.5.0. So did one that also read over 32 other keys. [A later fix](renewal-shares-a-lead.md) replaced the first row's rule, and ended both.
