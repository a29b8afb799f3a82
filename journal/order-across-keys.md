# Why a connection's commands on different keys are not ordered

[Since 0.5.0 they are](ordered-pipelines.md).

Redis runs a connection's commands in order. A gateway does so only for each key, so after a pipeline of "set the data, then set the flag", another client can see the flag first. We asked whether it could keep Redis's order.

Keys are separate registers, which may be in different groups. So a later write must either wait until the earlier one is saved, or commit together with it.
We measured both from outside, with one connection's `SET`s of distinct keys, in three runs on three busy cores.

| Option | Writes a second |
|---|---|
| Concurrent, as now | 16,000 to 25,000 |
| One at a time | 340 to 450 |
| One transaction after another, of 128 commands | 4,300 to 5,200 |
| The same, of 1,024 | 7,400 to 9,000 |

Waiting collapses a pipeline. Transactions cost two to five times at best, with no other client. They would also tie unrelated keys together: Node's libraries send all their callers' commands on one connection,
so one contended key, stalled group or unknown outcome would delay or fail them all. Ordering across groups with neither needs dependencies in the records, which is another protocol.

So the difference stays. A program that needs the order uses `MULTI`, or waits for the first reply.
