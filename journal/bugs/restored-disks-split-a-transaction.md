# Restoring one group's disks split transactions that were confirmed before the copy

An independent tester of the core, a model, found it on real processes.

## How it showed

Two groups took `MSET`s. One group's disks were copied at one instant, and later restored. Some `MSET`s that had been answered before the copy were left with only the keys of the other group. With the load at rest for a second before the copy, none was.

## Cause

A transaction is confirmed once its status record is saved, and its keys are cleaned up about two rounds later. The copy held only the locks. The new values were in a status record of the other group, which dropped its entry after
the cleanup. A lock with no entry is one of an aborted transaction.

## Why it stayed in 0.3.0

The restore erases saved writes, here the cleanup, from every member of a group. That is beyond the brief, which needs one honest copy of each. After it, no server has the new value at all, so no reader could do better.

| Option | Why not |
|---|---|
| Answer only after the cleanup | It adds two rounds to every transaction. Those that run after the copy would still be left in halves, and they are far more |
| Keep each entry and its values for a time | A copy can be of any age |

The manual had said only that later writes are lost. It now says that copies of disks are no snapshot, and points to backups, which are.

## Fix

[An intent now holds the new value](../commits.md), and one with no entry has committed. So a transaction that was confirmed before the copy stays whole.
One that was under way at the copy, or ran after it, can still be left in part, even if it was aborted.

## Test and cost

`restoring_one_groups_disks_keeps_a_transaction_that_was_answered_before_the_copy` in crates/quorate-engine/tests/transactions/limits.rs was expected to fail, and now passes. It costs nothing.
