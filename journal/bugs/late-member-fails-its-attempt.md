# A member whose time ran out failed its whole attempt

**Found by** a trace of [cold starts](recalled-payments-stay-in-line.md). It needs no fault, and no answer was wrong.

**How it showed.** In two of the three starts that lost the most payments, attempts of 140 to 375 members were given up with all of their intents saved. Those that waited behind them then had no time left either.

**Cause.** An attempt judged its members' time only as it began. Their deadlines differ, so after a long wait for its keys some member's was sure to pass while it locked them. That member's writes were then in the intents, and the attempt had to be rolled back.

**Fix.** Just before it runs the functions, an attempt fails the members that have less time left than attempts usually take from there. It keeps those that have the most.

**Test.** `members_whose_time_runs_out_do_not_fail_the_others`.

**Cost.** Such a member might have been in time if its attempt had been quicker than usual. An attempt that is far slower than usual can still be failed by one member.
