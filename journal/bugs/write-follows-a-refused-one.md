# An ordered pipeline went on behind a refused write

**Found by** an independent tester, a model, before ordered pipelines were released.

**How it showed.** A caller pipelined `DECRBY a 10`, `INCRBY b 10` and `DEL lock` behind a slow command, and another connection sent `SETTLE a`. The debit got `NOTAPPLIED`, the other two ran, and 100 became 110.
A recorded load had 25 such writes. With the gateway's clock wrong, `DEL lock` also followed a refused `SET` with a lifetime.

**The cause.** Only a timeout, an outage, overload or an unknown outcome refused the later writes. Every other failure counted as the command's own fault: a cutoff, a wrong clock, a refused credential, a reply with no room.
A transaction even gave a cutoff as an ordinary reply.

**The fix.** The rule is turned round. A failure refuses the later writes unless it is marked as *isolated*, as those for a limit, a quota, a right and a damaged record are.

One cutoff is isolated too. If a plain write of one key was ended by an overwrite, the keys hold what they would if it had been applied just before. To halt there would drop the rest of a pipeline of Jedis or ioredis, which raise no error, for one
key that was set during a stall. A cutoff's lag tells an overwrite from a settle. A gateway with a fast clock can make an earlier overwrite look later, and the writes behind then go on.

**Tests.** `no_write_follows_one_that_another_connection_has_ended` and `no_write_follows_one_that_failed_through_no_fault_of_its_own` fail without the fix. Two tests expected an `MSET` to follow an ended one, and now expect that only of unordered pipelines.
