# An erased era can be ahead of its restore's

**Found by** a reader, a model. It is open.

**How it shows.** The servers' clocks are an hour fast during a rotation, and are then set right. A restore erases the rotation, and its own era gets a lower number. A write is saved on three members, one of which lies.
That liar shows the erased charter and a write of its era, and an update builds on that write. `known_issue_an_erased_era_that_fast_clocks_numbered_outranks_its_restore` shows it in virtual time.

**The cause.** Only the clocks tell the operator how far eras may have got. It takes more than f wrong clocks, by more than the time from the rotation to the restore. The same can happen if the copies' own era is still ahead of the clocks, since eras then count by one.

It does not happen if anybody shows the erased era to a server before `cluster restore`. Another group or a running gateway does that, and so does an owner who goes first, as the manual asks.

No fix was built. These were weighed.

| Option | Why it fails |
|---|---|
| A restore's era leaps ahead | Later eras count on from there. A second restore of the same copies can then leap to a number that they have passed |
| Refuse a restore while the copies' era is ahead of the clocks | Copies from before the clocks went wrong show nothing, and the others would be down for as long |
| Servers refuse an era that is ahead of their clocks | The liar waits until it is not |
| Rank ballots by their last restore before their era | It could work, but changes every stored ballot and every charter |
