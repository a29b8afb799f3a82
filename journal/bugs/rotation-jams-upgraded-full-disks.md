# A rotation with kills jams full disks that 0.2.0 filled

**Found by** an independent tester of [the fix of compaction](compaction-runs-out-of-room.md), a model. It also shows without that fix.

## How it showed

Release 0.2.0 filled four disks of 100 MiB with values of 60 KB. After the upgrade, the owner rotated the data key while replicas were killed and restarted. Long afterwards a gateway's `GET` and `DEL` failed for lack of space,
in three of ten runs. No answer was wrong. `quorate del` worked in the one run that tried it, and 8 MiB more ended the stall. While such a rotation is unfinished, most pipelined `GET`s fail even without kills.

## Cause

This is from reading the code, and was not traced. The reserve of such a disk never gets its headroom, and the rotation uses up a part of the rest. A restart then secures the usual part for compaction, which leaves under half of the part for essential
commits. So no proposal is taken, a get can't carry its record, and compaction has no garbage to free.

## Why it is gone

Release 0.4.0 replaced proposals by identity writes. Those are stored while a quarter of the part for essential commits is left, and from an overdraft below that, where a proposal needed half. The script was then run ten times on the first build of 0.4.1,
and gets and deletes went on in all. At the old rate, the chance of that is 3%. No code was changed for this bug. [The script](../../tests/known-issues/fixed/rotation_and_kills_jam_upgraded_full_disks.py) was deleted, and came back as one that must pass, since no other test has its scenario.

A restart can also leave compaction too little room to move a segment. That now goes [in pieces](full-disk-of-the-first-release.md#scattered-deletes).

## Tests

`a_member_that_takes_no_new_write_takes_its_identity_write` and `a_member_that_takes_no_overwrite_takes_a_delete` hold a member at two fifths of its reserve.
