# A gateway that stopped in a stall did not answer ioredis's scripts

**Found by** an independent tester, a model. After SIGTERM, a pipeline with scripts on one key got none of its replies.

**The cause.** Such a pipeline may wait a minute for a stalled cluster. Transactions and plain updates stop waiting once their connection is leaving, but a script's update looked only at the minute.

**The fix.** It waits as a transaction does. So do a script's reading of the time and the settles before a call, which had the same fault.

**Test.** `scripts_that_wait_out_a_stall_are_answered_at_a_shutdown` failed before. The tester's script passed once. There is no cost.
