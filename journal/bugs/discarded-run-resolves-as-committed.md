# A script that was never applied resolved as committed

An independent tester, a model, found it before scripts were released.

## How it showed

With two of four replicas paused, scripts ended as unknown. For 35 of 60, `QUORATE.RESOLVE` answered 1 and none of the writes existed.

## The cause

A run that lacks a key changes nothing, and another follows. But a transaction marks the keys that share a deadline, and those marks counted as the caller's writes. So the discarded run's id went to the caller.

## The fix and its test

Marks alone no longer count as a write, so such a run has no id. `a_run_that_changes_nothing_has_no_id_even_if_its_keys_share_a_deadline` failed before. It costs nothing.
