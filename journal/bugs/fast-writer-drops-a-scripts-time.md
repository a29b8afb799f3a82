# A script's `TIME` went back after a write by a client whose clock was fast

An independent tester of 0.5.0, a model, found it.

## How it showed

Two groups' clocks were 90 ms apart, which is allowed. A gateway whose clock was 3 s fast did a plain `SET` between two scripts on the key. The second script's `TIME` was up to 85 ms before the first's, in 20 of 20 pairs.

## Cause

A key keeps the time that its last script read, and the next script waits until that has passed. To save eight bytes, a write dropped the time once its ballot was two seconds later. A ballot follows its writer's own clock.

## Fix

The time is never dropped. Dropping it by the replicas' time would have cost a plain write a reading of their clocks.

## Test

`a_scripts_time_outlasts_other_writes_whatever_their_clocks_show` used to assert the drop. The mutant `fast-writer-drops-a-scripts-time` is the old rule.

## Cost

A key keeps eight more bytes once a script has written it after reading `TIME`, or a transaction has found it expired, until it is dropped.
