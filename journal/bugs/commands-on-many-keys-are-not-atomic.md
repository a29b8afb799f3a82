# `DEL`, `MGET` and `EXISTS` of several keys are not atomic

**Found by** an independent tester of defaults, a model. The manual admitted it, but a program that is right on Redis does not read that.

## How it showed

- A `DEL` of 300 keys beside an `MSET` of the same keys left some of them for good, with no error.
- One connection set `document` and then `pointer`. An `MGET` with 6,000 keys between the two showed the pointer ahead.

## Cause

The gateway ran each key by itself. It read keys again only if their transactions' marks differed, and two plain writes leave no mark.

## Fix

**`DEL` and `UNLINK`** of several keys are one transaction. Its lock writes every key, also an absent one, so an earlier write of unknown outcome can't bring one back.
A transaction may now have 8,192 keys, where it had 1,024. Merged attempts still stop at 1,024.

**`MGET`, `EXISTS` and `multi_get`** are snapshots. Their gets are the first pass, and a second compares versions. This replaced the rereading by marks, so one algorithm serves all reads of several keys.
If a few keys have changed, those are read at one instant by themselves, and another pass shows that the rest held still. So two hot keys among 6,000 lock only those two.

| Option | Result |
|---|---|
| The old `snapshot`, with no limit | It locks every key once two keep changing, which is thousands of writes for one read |
| Read the changed keys by themselves, however many | Built first. Each level tries up to three times, so evenly spread writes can multiply the passes. That was not measured. It now takes this path only for one key in 16 or fewer |
| Delete in several transactions | That is the bug again |
| Lock a large value without keeping it | The lock still writes the value again. 28 MiB took about a second, so little more would fit in the timeout |

The second pass showed another bug. The executor gave each group at least one call, so a client whose `max_in_flight` was below its number of groups refused its own reads as overloaded. The limit now binds all groups together.

## What is refused

A request may have 16,384 keys. A `DEL` gets an error, and deletes nothing, if it has over 8,192 keys, over 4 MiB of names with 128 bytes added for each, or over 32 MiB of values.
A transaction's entry lists every key in one record of 1 MiB, at up to 84 bytes each plus the gateway's cutoffs, so 16,384 don't fit.

Reads have no new limit. One times out, and shows nothing, if several keys keep changing and it can't lock them. That is so under a reader's credential, past 8,192 such keys, and for `EXISTS` past 16 MiB of their values.

## Tests

The four in [atomicity.rs](../../crates/quorate/tests/commands/gateway/atomicity.rs) run on real processes, and fail without the fix. The simulated bank now checks each multi-get as one step of a strictly serializable history, in place of its weaker check for half of a transaction.
The tester's scripts now find 0 of 300 deletes partial, and 0 of 129 reads wrong.

## Cost

Milliseconds for one command through a gateway, with f = 1 on one busy machine. Each is a median of three or five, with its answer checked.
The new figures are from a test build, and those of 0.3.0 from a release build, so they overstate the cost.

| Keys | `MGET`, 0.3.0 | Now | `EXISTS`, 0.3.0 | Now | `DEL`, 0.3.0 | Now |
|---|---|---|---|---|---|---|
| 2 of 100 B | 0.3 | 0.7 | 0.3 | 0.6 | 6.5 | 16 |
| 100 | 1.2 | 2.8 | 1.8 | 2.2 | 8.7 | 43 |
| 1,000 | 15 | 24 | 6.6 | 20 | 44 | 98 |
| 8,192 | 93 | 221 | 57 | 178 | 324 | 765 |
| 16,384 | 153 | 550 | 122 | 320 | 576 | Refused |
| 28 of 1 MiB | 98 | 193 | 59 | 147 | 123 | 960 |
| 50 of 1 MiB | 235 | 545 | 122 | 311 | 203 | Refused |

The second pass fetches each value again, and is not forwarded to a peer. A get that returned only a version would save most of that.
