# A gateway kept its clock's lead

**Found by** an independent tester, a model, on real processes of 0.4.0.

**How it showed.** A gateway started with its clock 1.5 s fast, and the clock was put right. Twenty seconds later the gateway stalled for 0.7 s with a `SET` whose caller gave up.
The caller waited as the manual asks, and sent `SETTLE` and another `SET` to a second gateway. The first `SET` then replaced that saved one, on five keys of five.

**Cause.** A gateway's time follows the wall clock forward and never back, so that no step changes the order of its own commands. It compared that time with other gateways' [cutoffs](../given-up-writes.md) too.

**Fix.** A write knows how far its gateway's time leads the wall clock, and meets other gateways' cutoffs without that lead.

The author first took that for the whole fix. But the gateway's own cutoffs still had the lead. Beyond 2 s the others take such a cutoff for a fast clock's, so its `SETTLE` would end no write of their open connections.
Beyond a day each side forgot the other's cutoffs. So a gateway that leads by over 100 ms leaves a second cutoff by the wall clock, under a second name.

| Option | Why not |
|---|---|
| Follow the wall clock back | A write from before the step would pass the cutoff of a later `SET` on its own gateway |
| Take a new name at each step, and refuse the writes that wait | A write that has gone to a home is judged there, under the old name |
| Run slowly until the clock has caught up | A lead of days would take days |

**Tests.** `a_clock_that_was_put_right_saves_no_write_from_a_later_replacement` failed before the fix. `a_clock_that_steps_back_keeps_the_order_of_its_own_gateways_commands` guards what held before.
The mutants are `gateway-keeps-its-lead` and `cutoff-only-with-the-lead`.

**Cost.** One more reading of the clock for each check. A gateway whose clock was set back adds 20 bytes to each key that it replaces, until it restarts. The format is unchanged.
