# A stalled group starved the stream of a healthy one

**Found by** an independent tester, a model. It came with [the stream's window](stream-ignores-its-bytes.md), and was in no release.

**How it showed.** Two servers of one group were paused under payments. The other group's writes then came 14 to 27 s late, or later.

**The cause.** A get of an intent also reads a status record, which may be in the stalled group. Its timeout was taken for a slow link, and left the healthy group room for one get.
Each such intent then held that place for a whole timeout, again and again.

**The fix.** A get now says whether it has read its key's record, and how long that is. If it fails after that, the window stays as it is.
The key is *blocked*, and its next get goes in a separate batch, which the known lengths bound.
Keeping the window alone lost: one large value leaves room for a few gets, and blocked keys would take them all. Separate places for every retry lost too, since a slow link's retries need the window.

**The cost.** A group's blocked keys may hold one more window of bytes, and a fifth of its gets are set aside for them.
Each still takes an ordinary place for its first get, so a stream that begins among many can be a few timeouts late, once.

**The test** is `keys_that_wait_for_a_stalled_group_hold_up_no_other_change`. Before the fix its stream gave three changes in a minute.
