# An unknown `SET` replaced what was saved after `SETTLE`

The manual admitted this limit. An independent tester of the known limits, a model, showed what it costs.

## How it showed

A gateway's link failed between the two rounds of `SET counter 0`, which ended as unknown. The application sent `SETTLE` through another gateway, and
then 10,730 confirmed increments. A minute later the link came back, and the counter was 0.

One gateway did the same to itself, after a renewed credential or with `--client-threads`: a later `SETTLE` or `MSET` ran on a client that did not know of the put.

## The cause

`SET` was a put. A put's version outranks every update of a lower put, so nothing but a later put ends it, and its client sends it again until it is saved.

## The fix

`SET` and `ERASE` are updates. A chosen successor closes an instance for every proposer, so a settle from any client ends them. The gateway signs no put at all,
and its table of overdue puts and the minute for which it kept an old credential's clients are gone. An update keeps a transaction's mark, so `MGET` no longer
shows half of a transaction after a `SET`.

A plain update would have broken three things, so the client has an *overwrite*, which is an update whose result does not depend on the old value.

| A plain update | An overwrite |
|---|---|
| Fails on a record that does not decrypt, so nothing in the gateway could remove a thief's rubbish | Replaces it. Other updates of that instance still fail |
| Reads the clocks when it meets a deadline, and fails if they disagree | Ignores the deadline |
| Has no size until it has read the key | Gives its size, which the flow controller counts |

The last came from measuring. With 256 connections that each set 1 MiB, the first build saved 1 a second, and 427 of 510 errors were `UNKNOWN`. All the accepts
queued ahead of the first store. Now no put or overwrite begins while 16 MiB are under way in its group, and that load saved 67 a second, with no unknown outcome.

## Tests

`an_unknown_set_does_not_replace_what_another_gateway_saved_after_a_settle` runs on real processes, behind relays that hold the large value back.
crates/quorate-client/tests/library/overwrite.rs has the unreadable record, the deadline and the mark.

## What it cost

A `SET` takes three rounds and two syncs, where it took two rounds and one, and it fetches the old value. These are three alternating runs of 1.5 s of
`quorate-lab bench`, with f = 1 and one gateway, on one machine with 32 cores. Cells are operations a second.

| Load | 0.2.0 | With the fix |
|---|---|---|
| One `SET` at a time | 655 to 664 | 392 to 410 |
| 2,048 `SET`s in flight | 103,000 to 111,000 | 48,000 to 56,000 |
| 5,000 connections that set one key | 51,000 to 55,000 | 46,000 to 57,000 |
| The wallet mix | 162,000 to 178,000 | 97,000 to 132,000 |
| 16 `SET`s of 1 MiB in flight | 174 to 186 | 69 to 91 |
| 256 of those | 173 to 228, with 0 to 123 errors | 129 to 146, with 313 to 390 errors |
| The library's puts, 2,048 in flight | 109,000 to 122,000 | 117,000 to 136,000 |
| The library's puts of 1 MiB, 64 in flight | 200 to 227 | 192 to 203 |

No other load had an error. In a namespace at its quota, `SET` and `ERASE` succeed unless they add or grow a record, as before. On four busy cores, `redis-cli --pipe` loaded 500,000 keys with no error, at 40,000 a second where it had been 101,000. The window of bytes does not
cure an overload of large values with the replicas 250 ms away, where most writes still end as unknown.

A `SET` now waits for a transaction that holds its key, and takes turns with other gateways' writes of it.

`SET` and `ERASE` no longer outrank an unknown *put*, which the library, the command line and gateways of 0.2.0 still make. That is a real loss for an application
that mixes the two ways of writing on one key. Two ways to keep it were rejected on paper.

| Option | Why not |
|---|---|
| Follow the update with a put of the same value | That put can end as unknown too, and is then the bug again |
| Let an overwrite's successor take its counter from the clock | Replicas of 0.2.0 refuse a proposal that does not follow its base. Worse, a chosen one that is not yet stored would outrank a settle that built on a lower put |

We went back to the second option, since it would give up nothing that 0.2.0 did. It leaves a gap only where an unknown `SET` meets a put, and a settle could close that by finishing every open
proposal above the record, on whatever base. But a successor would then no longer be the next version. Pursuits, hand-over, the carry's tag and a resumed import all read "a higher counter" as "a put came between".
A client of 0.2.0 would reject every promise that showed such a proposal, so the very gateways whose unknown `SET`s matter during an upgrade would stall. A late put is at least a legal outcome of an unknown write, and
a mistake in that change would lose saved ones. So `SET` stays a plain update, and `quorate put` or `quorate del` ends another process's put.
