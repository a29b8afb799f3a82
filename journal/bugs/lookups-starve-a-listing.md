# Lookups of undecided keys starved a listing

The simulator found it, and it was the commonest of its stalls. No release had it.

## How it showed

Several members merged at once, and each named an undecided key as its cause. No writer had a quorum, so they waited for good. Beside a liar that invents keys, a voter never caught up either.

## Cause

The key was not the cause, which misled the first search. Every member had copied it, as it may. Printing each session's stage showed that one peer's listing had never ended.

A follower asked a peer for a page of its listing only when it had no lookup for it. Undecided keys are looked up again every two seconds, so enough of them, or a slow enough peer, left no such moment. Fetches starved in the same way.
The models can't show this, since their passes take no time.

## Fix

Listings, questions and fetches each get a turn. `lookups_of_undecided_keys_leave_a_listing_its_turn` failed before. Sessions have since been given several requests at a time, so `a_listing_goes_on_though_undecided_keys_fill_half_of_its_hints` now catches the mutant. The bytes of catching up stayed within the limits of `passes::costs`.
