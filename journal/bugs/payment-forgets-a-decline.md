# The manual's payment forgot a decline

**Found by** an independent tester, a model. An order was declined, the payer topped up, and a repeated copy of the order was then paid.

**The cause.** The recipes recorded only the orders that they paid. So an order could have two outcomes, although the manual calls it safe to send again.

**The fix.** Both recipes record each decline with its terms, and repeat it. The record of a paid order is as before, so the new scripts read the old ones' data.
The benchmarks stay defined on the old script, which is [workloads/payment.lua](../../workloads/payment.lua).

**Test.** `test_a_declined_order_is_not_paid_after_a_top_up` runs both pages' programs, and failed for each before.
