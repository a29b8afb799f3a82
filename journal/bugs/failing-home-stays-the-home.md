# A home that failed every write stayed the home

**Found by** an independent tester, a model.

## How it showed

With one gateway's clock 5 s slow, every other gateway's payments to a hot merchant failed, with an error that blamed "this machine's clock".
With one gateway cut off from one group, the others' payments fell from hundreds a second to five.

## Cause

A sender left a home only if its link ended, and a home ends its links only once no group answers it. A failed reading of the clocks also came back as a reply, so the sender did not run the write itself.

## Fix

That reading is now a failure. After any failure at a home, the sender reads each group's time, and asks the home to read those that it got. If the home can't, the sender uses the next one, and repeats the check until the first passes.
Reading the time takes a quorum and a right clock, so one check finds both faults, and a home that is cut off from all the groups too.

| Option | Why it lost |
|---|---|
| Avoid a home for 10 s after any timeout | A contended key times out at a sound home. Senders would split between two homes, which then contend. A faulty home would also fail writes again every 10 s |
| The home resigns if it can't read a group | If that group is down for all, every home resigns, and the other groups' hot keys have none |

## Test and cost

`a_home_whose_clock_is_wrong_fails_no_write_and_is_avoided`. The cut is shown only by the tester's script.
The writes that meet a cut before the check has ended still fail, for about a timeout and a half. While a home fails writes, each sender makes it read every group's time about once a second.
