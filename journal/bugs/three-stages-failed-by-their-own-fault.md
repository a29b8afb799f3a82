# Three stages of the promises failed by their own fault

**Found by** a model that [ran them](../suites-after-the-fixes-of-0.4.1.md) after the fixes of 0.4.1. Each stage is its own test.

## `no-fsync`

The stage must end with a wrong answer, but every member refused clients instead. The lab copies each store onto a disk image. A server notices the copy, merges, and writes a new file `birth`.
With fsync turned off, the first power cut brought the old file back, and the whole group then waited for `cluster restore`.

The lab now deletes that file before it copies the store, as the manual allows. The stage then caught a wrong answer in five runs of five.

## `damage`

One run waited 90 s for flipped bytes to come back, though each victim had logged within two seconds that no damaged record was left.
The victims' files lacked no run of over 384 bytes from a sound member's segment, and a record has 3,000. So no record was lost.

The stage took any bytes that each victim has once for part of a record. But replicas also share much of a segment's summary, which compaction does not copy. The run did not keep its samples, so this cause is an inference.
Samples now come from the first nine tenths of the segment. Their number, the limit and the verdict are the same. It then passed 20 runs of 20.

## `upgrade`

From 0.4.0, each replica kept one old segment. That release has today's format, so the store goes on appending to its newest segment, and later writes keep it.
The stage now leaves that segment out if the format has not changed. Every other one must still go, and after a change of format [that one must too](old-segment-outlasts-an-upgrade.md).
Starting a segment at each start would also pass, but every restart would pay for it, and the manual promises no such erasure.

## Cost

The product did not change.
