# A get failed as overloaded while its replicas served the others

Sweeps of the simulator had [left this untraced](../sweep-failures.md#the-nine-seeds-that-were-left). It came back as rotating seed 531, when other changes had moved the seeds' draws.

## How it showed

In the calm, a client read fifteen keys at once, from replicas with room for one record a turn. Fourteen gets ended within 1.5 s. The last failed with "no quorum: overloaded", with 43 s of its timeout left.

## Cause

A replica serves the first reads of a burst and refuses the rest, and the client sends those again together. So the last in the burst is refused on every try. After a second of refusals from more than f members, a round
gave up, though those members were working through the client's own reads.

## Fix

A member that has given the client a value or a record in the last half second is no lasting obstacle to a read. Writes, and reads from members that serve nothing, are refused as quickly as before.

The earlier seeds no longer draw the same runs, so they were [tried with this fix added to their own sources](../sweep-failures.md#the-nine-seeds-that-were-left).

## Tests and cost

`members_that_serve_other_reads_do_not_end_a_get_by_refusing_it` fails without the fix, and so did that seed. A client that asks for more values than replicas can give may now wait until its deadline, where it failed after a second.
It adds no message, and was not timed.

## On a slow link

The simulator later showed the same with bursts that were over half a second apart. A member counted as busy only if it had served a read in the last half second. It now does if it has served one since it began to refuse this get.
`members_that_serve_other_reads_do_not_end_a_get_by_refusing_it` has that case too.
