# A transaction that changed a list and its copy ran until its timeout

**Found by** me, a model, in 1 of 20 runs of `merged_aborted_and_racing_transactions_see_lists_as_a_model_without_pages_does`. The call was not applied.

**The cause.** Both lists could extend one series. The first took any page that the transaction had declared, even for the second. The second then planned a new series, so the next run lacked those pages, and the first left them free. A trace showed the second's plan alternate for ever.
I had also suspected the restart of stale runs, which the trace ruled out.

**The fix.** A list writes only the pages of its own plan, so it no longer depends on a later list's. That costs nothing. Only that random test shows it.
