# An erased era can be ahead of its restore's

**Found by** a reader, a model. 0.5.0 fixes it.

**How it shows.** The servers' clocks are an hour fast during a rotation, and are then set right. A restore erases the rotation, and its own era gets a lower number. A write is saved on three members, one of which lies.
That liar shows the erased charter and a write of its era, and an update builds on that write.

**The cause.** Only the clocks tell the operator how far eras may have got. It takes more than f wrong clocks, by more than the time from the rotation to the restore. The same can happen if the copies' own era is still ahead of the clocks, since eras then count by one.

It does not happen if anybody shows the erased era to a server before `cluster restore`. Another group or a running gateway does that, and so does an owner who goes first, as the manual asks.

**The fix** is that [every ballot and charter names the last recovery](../closing-a-namespace.md). The tests are in `hostile/closures.rs`, and `an_erased_era_that_fast_clocks_numbered_replaces_no_write_of_its_restore` was the known issue's.
`a_second_restore_outranks_one_that_it_has_erased` covers two restores on real processes.

## Three earlier attempts

An erased charter can't know of its restore. So each attempt has a charter show the last recovery that its signer knew. Its serial does that with no new field: it follows the owner's clock, and the owner raises it to the recovery's time.
A charter with a lower serial has *missed* that recovery. This covers the charters that releases stored, but no owner whose own clock was fast too.

They are in [a patch](../../experiments/eras/charters-name-their-recovery.patch), where the variable `ATTEMPT` selects one. Its four tests begin with `ahead_`.

- `refuse`: the era of a charter that has missed a recovery has not begun, for servers and clients alike.
- `doubt`: it has begun, but a client builds on an undecided write there only if f+1 members hold it, and believes no votes.
- `gaps`: a client also doubts every era between the last recovery and the latest charter.

| Test | Today | `refuse` | `doubt` | `gaps` |
|---|---|---|---|---|
| The liar shows its write at once | Lost write | Passes | Passes | Passes |
| It waits until the owner signs a charter above the erased era | Lost write | Lost write | Lost write | Passes |
| An intact group is already in an era that missed the recovery | Passes | The update times out | Passes | Passes |
| Two charters follow a recovery, with an unfinished write between them, and a member is down | Passes | Passes | Passes | The key is blocked |

We had guessed that refusing the charter is enough. But a charter begins every number up to its own, so the liar needs no erased charter once an honest one has passed it.
`refuse` also strands a group whose minimum is in the refused era, which a rotation that races the restore could cause with right clocks.
`gaps` keeps the write in these tests, but takes away the tolerance of a dead member at every later rotation, in any namespace that has ever had a recovery. That is far more common than the bug. It also leaves a merge free to copy the liar's write.
All three were taken out.

We had next meant to try a charter that lists each era which its line has begun since the last recovery, so that only the other numbers are doubted. That needs a new format of charters, the same rule in merges, and a bound on the list.

## Options that were only weighed

| Option | Why it fails |
|---|---|
| A restore's era leaps ahead | Later eras count on from there. A second restore of the same copies can then leap to a number that they have passed |
| Refuse a restore while the copies' era is ahead of the clocks | Copies from before the clocks went wrong show nothing, and the others would be down for as long |
| Servers refuse an era that is ahead of their clocks | The liar waits until it is not |
| Rank ballots by their last restore before their era | It could work, but changes every stored ballot and every charter |
