# Overwrites of one key took turns, and refused each other

An independent tester of [the fix for late writes](write-of-a-closed-connection-lands-late.md), a model, found it. That fix had caused it.

## How it showed

There was no fault. 48 callers sent `SET k 1` and closed their sending side, as `nc -N` does, and 122 of 208 got `NOTAPPLIED`. So did half of the `ERASE`s of 64 connections that looped on `MSET k 1 j 1; ERASE k`.

## The cause

A gateway can't tell a caller that has half-closed from one that has gone, so each `SET` waited for all earlier ones, a round each. One that had not started after half a timeout was taken for stuck, and refused, though it
was only waiting its turn.

`ERASE`s of open connections were spared the turns by passing over each other. That was a wrong answer: the earlier one could take effect after the later, and delete what was set next.

## The fix

An overwrite that waits need not run at all if a later one is saved meanwhile. It is first among its connection's commands on the key and has not been answered, so it can count as having taken effect just before that one.

It therefore lists an *offer*, with the writes that would ride on it. Their replies follow from its own value. A later overwrite takes the offers in place of waiting, and they are answered once it is saved. If it fails, they run themselves.
A `SET` takes no offer of an `ERASE`, which promises more. When the way clears, an offer leaves the turn to a later one that will take it, or the earliest might go alone each time. No offer counts as stuck, and no remedy passes over a waiting `ERASE`.

| Rejected | Why |
|---|---|
| Let the waiting writes of closed connections go together | It had been tried, and an older one then replaced a newer |
| Order only after connections that have closed both ways | TCP shows the difference only once a reply has been sent |
| Wait only until the earlier write is in the client's queue | An update that meets a lock leaves that queue, and a renewed credential brings a second one |
| Answer OK to any superseded `SET` | A read before it in its pipeline may have shown the newer value |

## Tests

The gateway's tests `crowds` have six shapes of pipeline, the `ERASE`s, their order and a taker that fails. Each of those failed before. The tester's two scripts failed on the old build, and passed three times on the new.

## Cost

The half-closed crowd gets 1,150 to 1,380 `SET`s in 3 s, where it got 86, and 0.2.0 got 2,961 with puts that kept no order. The pipelines of `MSET` and `ERASE` take 1.2 s with the replicas 15 ms away, where they took 1.05 s and 0.2.0 took 0.3 s. With `DEL`,
they take 0.8 s in both. These are single runs on four cores.

## What is left

A write that can't ride on the waiting command before it still takes a turn, as in `SET k; MSET k j` or `SETTLE k; SET k`. With the replicas 15 ms away, nearly half of such commands were refused when 48 callers half-closed after each pipeline.
On open connections, 2 of 298 commands of `ERASE k; MSET k j` were. Each refusal is true, and safe to repeat.

The order itself forces the turns. Each caller's `SET` must follow the last caller's `MSET`, which follows that caller's `SET`, so only merging them into one operation can save rounds. These ways were weighed on paper, and none was built:

| Way | Why not |
|---|---|
| One transaction takes several connections' commands | It is the only general way, and a new mechanism. It must share out replies, unknown outcomes, fences, deadlines and a transaction's limits, and a `SETTLE` can't be part of it |
| An `MSET` takes the offers of earlier ones whose keys it covers | It would pass the test below and little else. It fails as soon as each caller has a key of its own, or any other write follows |
| Pass over the writes behind a closed connection's waiting remedy, as for open connections | A caller that gave up such a pipeline could have its next `SET` replaced. That trades a true refusal for a loss |
| Let them all run together, and the last one again afterwards | A write could be seen twice, and replies such as `INCR`'s would not follow the order of arrival |
| Undo the fix that caused it | That brings back the lost writes, which are worse |

`known_issue_a_crowd_that_half_closes_behind_transactions_takes_turns` shows it.

## The second fix

[One rule](../given-up-writes.md) replaced the offers. An overwrite now waits only until the earlier one is in the client's queue, where they are merged. A caller that has half-closed can't give up and send again, so it waits for as long as the line moves.
The crowd above was then slowed where it had been refused: `a_crowd_that_half_closes_behind_transactions_is_slowed_and_not_refused`. But the rule's author measured that half of the commands of `ERASE k; MSET k j` were now refused on open connections.

So a transaction [carries](../given-up-writes.md#carrying) the commands that would wait ahead of it. `open_callers_that_pipeline_a_remedy_and_a_transaction_take_no_turns` failed before. That section has the measurements, and the two cases that are left.
