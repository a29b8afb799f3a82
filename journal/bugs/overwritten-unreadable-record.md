# An overwritten unreadable record might have kept merges from counting

This was a lead in 0.3.0's list of bugs, and no run ever showed it.

## The suspicion

In 0.3.0, repair skipped a peer's record that it could not compare with an unreadable one. It tried again when a review found that a record which an earlier review had listed was gone.
A record that was found unreadable and overwritten between two reviews was on neither list.

## Why it is gone

Passes skip nothing. The index still knows an unreadable top's fingerprint, so it is listed and compared like any other. Each review replaces the whole set of unreadable keys with the store's,
and that set decides only which keys are fetched again.

## Test

[a_member_counts_in_merges_once_its_unreadable_top_is_overwritten](../../crates/quorate-member/tests/hostile/damage.rs) overwrites the record at six moments of a merge that needs its member. It passed with no change to the product.
