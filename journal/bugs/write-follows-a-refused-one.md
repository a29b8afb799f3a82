# An ordered pipeline went on behind a refused write

**Found by** an independent tester, a model, before ordered pipelines were released.

**How it showed.** A caller pipelined `DECRBY a 10`, `INCRBY b 10` and `DEL lock` behind a slow command, and another connection sent `SETTLE a`. The debit got `NOTAPPLIED`, the other two ran, and 100 became 110.
A recorded load had 25 such writes. With the gateway's clock wrong, `DEL lock` also followed a refused `SET` with a lifetime.

**The cause.** Only a timeout, an outage, overload or an unknown outcome refused the later writes. Every other failure counted as the command's own fault: a cutoff, a wrong clock, a refused credential, a reply with no room.
A transaction even gave a cutoff as an ordinary reply.

**The fix.** The rule is turned round. A failure refuses the later writes unless it is marked as *isolated*, as those for a limit, a quota, a right and a damaged record are.

One cutoff is isolated too. If a plain write of one key was ended by an overwrite, the keys hold what they would if it had been applied just before. To halt there would drop the rest of a pipeline of Jedis or ioredis, which raise no error, for one
key that was set during a stall. A cutoff's lag tells an overwrite from a settle.

**Tests.** `no_write_follows_one_that_another_connection_has_ended` and `no_write_follows_one_that_failed_through_no_fault_of_its_own` fail without the fix. Two tests expected an `MSET` to follow an ended one, and now expect that only of unordered pipelines.

## Two more ways

A second reader, a model, found both in the code. No release had them.

**A drain passed for an overwrite.** A caller pipelined `INCR a` and `DECR b`, and half-closed or waited out a stall. Another connection's `GETDEL a` ended the credit, and the debit ran. So did `GETSET` and `RENAME`, even behind a `SETTLE`.
Those commands use the value, so they show that the credit is missing. A refused update now lets the others go on only if each later cutoff is a plain `SET`'s, which alone lags by exactly a timeout.
It halts its pipeline behind an `MSET`, a `DEL`, a long pipeline's `SET` or a gateway with another timeout, which costs only refusals.

**The refused part of a long pipeline halted nothing.** A gateway refuses commands while a peer sends without reading, and stops once every reply is sent. A write that it read after that ran, although the input had never been empty. Each such refusal now halts the waves.

`no_debit_follows_a_credit_that_a_drain_of_its_key_has_ended` and `no_write_follows_one_that_was_refused_for_its_pipelines_length` failed without the fixes.

## The record says whether its value was used

That fix still let writes follow a plain `SET` or `ERASE` that a `GETDEL` had ended. A pipeline must go on behind a `SET` that an `MSET` has ended, and the two left the same cutoff.

Now the annotation ends with one more time: that of the last cutoff whose command was anything but a plain overwrite. Such a command depended on the value, watched the key, was a script, or was a `SETTLE` or an `ERASE`.
The writes behind a refused one go on only if that time is from before it. The rule is the same for every refused write of one key, and no longer reads a meaning into the lag.

| Option | Verdict |
|---|---|
| A bit in each gateway's cutoff | A later `SET` through the same gateway hides a `SETTLE`, whose caller has acted on the refusal. And the 20 bytes have no spare bit |
| A time in each cutoff | Six would no longer fit, and old annotations of 120 bytes would be ambiguous |
| One time after the cutoffs | Chosen. Six cutoffs leave 7 of the 127 bytes. Earlier releases skip them, and a key that is only ever `SET` has none |

`no_debit_follows_a_credit_that_a_drain_of_its_key_has_ended` has 36 pairs of a write and what ends it, and failed before.

## Only one clock can show which came first

The rule still took another gateway's word for when an overwrite came. A `SET` through a gateway whose clock was 500 ms ahead ended a half-closed caller's *later* `INCR`, and the debit behind that ran.
The first fix distrusted only times that lay in the future, which left every clock that is ahead by less than the write has waited. A pause of the gateway had the same effect with one clock, since a write counted as having come when the pause began.

| Option | Verdict |
|---|---|
| Trust another gateway's time less a margin | No bound on its clock is enforced, and the promises let a clock only delay or fail a call |
| Ask the replicas how old the overwrite is | That needs no agreement of clocks, but a new field in every answer, and the overwrite must still be the key's top |
| Halt behind every ended write | The simplest. But a live `SET` would then drop the rest of a bulk load, even with one gateway |
| Go on only behind the same gateway's overwrite, received after the write was read | Chosen |

The price is that an overwrite through another gateway halts the pipeline. It ends only a write that was given up or has waited a whole timeout, so its caller is no worse off than after any timeout.
Jedis and ioredis show that only in their replies. `a_write_that_has_waited_out_a_stall_replaces_no_later_one` therefore now expects the next write to be refused too, unless pipelines are unordered, as 0.4.1's were.

`no_write_follows_one_that_an_earlier_overwrite_with_a_fast_clock_has_ended` and `an_overwrite_during_a_pause_ends_a_write_and_may_still_be_from_before_it` failed before.

A tester tried that on real programs, with a clock that was 0.3 to 60 s ahead, and with the gateway or the servers paused. All 240 credits were refused, and no debit ran. With the fix taken out, 192 did.
