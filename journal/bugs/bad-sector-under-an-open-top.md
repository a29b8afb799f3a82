# A bad sector under an open top stopped every start

A model found this by reading the code. No release had it. An *open top* is a key's highest write, while that is not final.

## How it showed

With read errors under an open top in a sealed segment, the store opened, and `open_tops` then failed with `Damaged::Unread`.
The server answers that by opening the store again, so it would have done so once a second for ever.

## The cause

Only an open that keeps failing leads to [a rescue](read-errors-destroy-intact-data.md). The open read a sealed segment's summary and none of its
records. But a replica needs the exact ballots of its open tops, which only their records hold, and it read those after the open.

## The fix

The open reads the open tops too, and fails on an error of the disk. The rest was there already:

1. An error that passes loses nothing. After 10 s, the rescue puts zeros in place of the bad page and keeps the file.
2. The zeros fail a checksum in `open_tops`, which raises the damage flag.
3. The next open drops the bad records. The replica counts its disk as lost, and merges before it votes.

The server could have timed failed starts as well as failed opens. That needs a second clock, and a way to tell them from errors in service.

## The tests

Both are in `crates/quorate-store/tests/conformance/tops/damage.rs`. No test runs a whole replica on such a disk.

- `an_open_top_that_the_disk_cannot_read_fails_the_open_until_it_is_rescued` failed without the fix. strace can't fail reads by their offset, so its
  rescue gives up the whole segment.
- `the_zeros_that_a_rescue_leaves_under_open_tops_are_damage` covers steps 2 and 3 in the store, for a single page.

## The cost

A start reads its open tops twice, the second time mostly from the kernel's cache. That was not timed. One such sector costs the replica a whole merge.
