# A gateway remembers a history that a restore has erased

**Found by** an independent tester, a model, on the new core before its release.

**How it showed.** One group's disks were copied at one instant under transfers, and later restored. A gateway that had run throughout was used before `cluster restore`. It committed half of each transaction that was open in the copy, and the bank's sum was off for good.

**The causes.** A client keeps two things that are true only if history never goes back, and it dropped them only when the restore's era came.

- Its copies of the status records no longer listed those attempts, which reads as committed. After the era, it read the restored records and aborted the other halves.
- A kept promise let it write a key's next step with no prepare, on a parent that the restore had erased. A promise ages by the client's own ballots, so an idle client kept it for ever. This was found by reading, after a draft of the test had shown erased values, and has no test of its own.

**The fix.** Restored servers answer only on new sessions, so a client drops both whenever a session begins. A get that was under way drops its own copies too. Waiting for f+1 new sessions would also be sound, but needs a tally.
A liar that keeps hanging up now costs a read of a status record or a prepare each time.

**What is left.** A call that is under way from the stop to the restart can still send a write whose parent was erased.

**The test** is `a_gateway_splits_no_transaction_that_was_open_in_a_restored_copy`, which failed in three of four runs without the fix.
