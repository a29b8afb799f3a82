# A snapshot misjudges a deadline that is near its instant

**Found by** an independent tester of [another fix of snapshots](snapshot-drops-a-key-that-is-being-renewed.md), a model.

## How it showed

- With its own clock half a second slow, an export held one of two keys that a transaction had given one deadline, in 16 of 20 runs. A get had already deleted the other. The line that was left had a past deadline, so no restore shows it.
- With the export's clock and two servers' 90 ms ahead, which counts as right, exports lacked 8 of 472 keys that were renewed 35 ms before their deadlines. Those renewals began after the snapshot's instant.

## Cause

A snapshot judged every deadline by one time, the earlier of its own and the replicas'. A writer whose clock differs could delete a key that was alive by that time, or renew one that had expired by it.

## Fix

Release 0.3.0 left this open, because a namespace whose keys expire many times a second has no moment at which no deadline is in doubt. But it has *intervals* in which nothing is written, since a hold makes them.

The snapshot's instant is now the later of the two times, read after its last change. No write in the copy can have seen a later expiry, which ends the first fault.
The copy must then stay unchanged until the earlier time is 100 ms past that instant. After that no right clock can find or renew a key that the copy has left out, which ends the second. It waits only if a copied deadline had not yet passed for all when it was read, and has passed by the instant.

| Rejected | Why |
|---|---|
| Judge by the later time, with no wait | It drops more keys that are then renewed |
| Keep a key until every right clock has passed its deadline | It splits keys that expire together with no wrong clock at all |
| Let an expiry's delete keep the deadline that it enforced, and judge by the latest such deadline | It changes the stored format. A reader's expiry leaves no delete, and the next write replaces one, so twins could still split |
| Get each doubtful key once the doubt has passed | A renewed key looks like one that expired and was written anew |
| Let 2f+1 servers' clocks raise the earlier time, so that a slow clock needs no long hold | Built, and undone when `a_wrong_clock_expires_nothing_early_and_serves_nothing_late` failed. One bad time source for the servers would expire keys early |

## Tests

`a_copy_lacks_no_key_that_a_slower_right_clock_can_still_renew` and `a_copy_with_a_slow_clock_has_no_key_whose_twin_has_been_deleted`, in [snapshots.rs](../../crates/quorate-client/tests/library/snapshots.rs). Both fail without the fix, and each has a mutant.

## Cost

While keys expire, a snapshot takes one more round, and its hold lasts 100 ms longer, plus the gap between its two times. A hold ends after a second. So under steady writes, a command whose clock is most of a second slow now fails and names its clock, where it used to give a torn copy.

The tester's scripts, on real processes:

| Clocks | 0.3.0 | Now |
|---|---|---|
| The export's and two servers' are 90 ms ahead | 10 of 554 renewed keys are missing | 0 of 444 |
| The export's is 500 ms slow, beside 24 writers for 15 s | 111 of 126 exports are torn | 0 of 8. Each waits out the rest that follows the last one's long hold |
