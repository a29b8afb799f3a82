# A gateway's bounds on memory added up to over 4 GiB

**Found by** reading, after [an independent tester, a model](requests-within-limits-kill-a-gateway.md), had killed a gateway in three other ways.

**How it showed.** Eight `ZUNION`s of 16 sets, beside large scripts, `MGET`s and `WATCH`es, aborted a gateway that was capped at 4 GiB.

**The cause.** Each kind of memory had its own bound, and nothing counted what a command builds while it runs.

**The fix** is [one budget](../one-memory-budget.md), which also has the options that lost. `LPOS` now keeps to the limit of other replies, and a page counts with its index.

**Tests.** `a_gateway_that_is_capped_at_4_gib_survives_a_mix_of_the_largest_requests` failed before the fix. Its first form, with longer members, reached only 2,194 MiB. `the_positions_of_an_element_must_fit_a_reply` was not run without the fix.

**The cost.** Four scripts with over 4 MiB of heap run at once, where eight did, and the largest unions run one at a time. An `LPOS` of over 419,430 matches is refused.
