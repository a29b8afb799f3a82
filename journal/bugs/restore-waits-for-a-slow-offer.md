# A restore went on waiting after a writer had come

**Found by** a model, from two leads: one test of a salvage often took a minute longer, and gets had once failed for some seconds after a restore.

**How it showed.** A script with that test's steps was slow in three of four runs. Its copies held a write that only a writer could decide. `cluster restore` waited its 30 s for one, as it should, and said so. The owner's command, which is a writer, then took 36 s in place of 4.
Meanwhile `status` called every member `failing` and the group unavailable.

**The causes.** A member offers an undecided key to a writer only after a lookup, and it had slowed those to one in 16 s or more. Readers and listings of the whole namespace wait for that key.
And `status` picks its keys from listings, and took their refusal for a failed read.

**The fix.** Lookups stay as frequent during a restore as during a merge. `status` goes on to its reads if a member refuses a listing as catching up. A liar gains nothing by that, since it could send an empty list.

On real processes, a reader's gets failed for 31 s after a gateway had started, in both runs. With the fix its first get ended within 4 s. Nobody knows whether that was the failure which the lead had seen.

**Tests.** `a_restore_ends_soon_after_a_writer_connects_however_late_that_is` and `a_restored_group_that_waits_for_a_writer_is_not_called_unavailable`.

**Cost.** Until a writer comes, a restored member looks its undecided keys up every two seconds.

## Copies of two ages

A tester, a model, restored a group in which one copy was newer than the other three. Listings failed for 45 s with 30,000 keys that differed, for 240 s with 200,000, and for over eight minutes with 600,000. Past 500,000, writes were refused for a minute too.
A write that only one copy shows can't be decided by the servers, since that member may lie. So a writer repeats each, at about 800 a second on three busy cores. That stall is open.

`status` named one key, and suggested an expired credential. It now also gives the number of undecided keys, and says to wait while that falls.
