# Updates of a key with a lifetime timed out in a line that moved

An independent tester of the library, a model, found it.

## How it showed

150 clients with the default timeout each incremented one key, 100 ms from the replicas. With a lifetime of a day on the key, none was saved and up to 30 ended as unknown. Without one, all were.

## Cause

The first turn only finds the deadline. The real update is then started by a task, and tasks' operations had a fixed deadline, which no notice renewed. An update that had waited for a transaction's lock had the same fault.

## Fix

A task that goes on with a caller's update passes on that caller's latest deadline. A timeout that the caller set, or a gateway's, still holds.

Keeping the first turn while the clocks are read would halve the line. That is a matter of speed, and it would hold everyone's line for a round trip, so it was not done.

## Tests and cost

`an_update_decides_a_parent_that_has_a_deadline_and_keeps_its_patience_in_line` fails without the fix. It adds no message, and was not timed.
