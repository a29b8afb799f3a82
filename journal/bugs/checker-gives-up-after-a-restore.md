# The checker of transactions gave up after a restore

**Found by** the simulator, in seed 841 with `--eras`, on a draft of 794b7367. The run ended with "the checker could not decide". The history is serializable, so the store was right.

**Cause.** The history had 12 operations that took effect, and 30 optional ones: writes that a restore may have erased, and expiries. The search reached the same values again with many different sets of optional operations spent, and used up its million steps.

**Fix.** The search skips a position if an earlier one differs only in having more optional operations left. It still passes a history only by finding an order, and its budget is the same.

**Test.** `many_writes_that_may_return_and_expire_leave_no_doubt` checks that history in 50 shuffled orders, and fails without the fix. Its first draft had one order and passed without it, since ties decide where the search goes first.
`the_search_agrees_with_trying_every_order` still gives the verdicts of a plain search on 50,000 random histories.

**Cost.** None in the product. The worst of the 50 orders takes 202,871 steps, so the search is still exponential, and a larger history may yet be undecided.
