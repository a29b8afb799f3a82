# An MGET outlasted the gateway's timeout

**Found by** two independent testers, both models: one of the clients, and one who checked a record of requests against the promises.

**How it showed.** Two of four servers were paused during an `MGET` of 5,000 keys that transactions had written. It failed after 7 to 12 s, where the manual promises 1.7 s. On a slow link, one of a few keys took 1.9 s.
No answer was wrong, but the commands behind it waited too.

**Cause.** Such an `MGET` reads its keys again through the library's `multi_get`, which gives each window of 1,024 keys a timeout of its own, and as much again for its second pass. The gateway's alarm used to end that.
When the alarm [stopped answering for calls](../../crates/quorate-gateway/src/call.rs), so that an unknown `EXEC` keeps its id, each call got a limit of its own except this one. So no release had the bug in this form.

**Fix.** The second read ends with the command's timeout, like the other calls.

**Cost.** One timer for each `MGET` or `EXISTS` that needs a second read. One that needs longer than its timeout now fails, where it used to answer late.
[Timed together with the other last fixes](../cost-of-0.3.0.md#the-last-fixes-from-d227d39-to-471d55e), plain `MGET`s were no slower. That load has no transactions, and was not made to need a second read.

**Test.** `a_mend_ends_with_its_commands_timeout` runs the call on a real client whose servers are silent, in virtual time. It failed without the fix.
