# Payments collapsed once homes shared their payers

**Found by** the run on 56 machines. At 2,000 payments a second, 1.7% failed and the p99 was 1,280 ms, with cores idle. At the peak only 1,050 a second were served. No answer was wrong.

A hot merchant's attempt has many members, each with a payer of its own. If one payer was in another client's attempt, all members waited for that. Meeting that rival also made the client tidy every hot key before its next attempt.
Both made attempts longer, so that more payers were held, and more attempts met a rival.

Now a member whose key a rival has leaves the attempt as soon as the others are ready, and joins the next. Rivals are remembered by key. [The entry](../attempts-as-columns.md#members-that-meet-a-rival) has the options and figures.

The tests are `a_member_whose_key_a_rival_has_holds_up_no_other` and `homes_that_share_their_payers_keep_up`. With no member allowed to leave, the first waits for the rival, and over a tenth of the second's payments time out.

The first form of the fix also applied to an attempt that reads its keys in waves. That could give up keys which it had yet to ask for, and its count of them overflowed. `an_attempt_that_reads_in_waves_waits_for_its_rivals` showed it.
