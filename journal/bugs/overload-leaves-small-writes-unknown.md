# Overload left small writes unknown

[The runs on separate machines](../flow-on-separate-machines.md) showed it in 0.2.0. Saturated gateways left 5% of their puts unknown. At twice its capacity the wallet mix decayed from 154,000 to 45,000 operations a second, with 0.9% of its writes unknown.

## Trying to show it again

Those machines were no longer to be had. So ten replicas, three of them `mixed` liars, and a gateway shared four cores of one machine, and four client processes had the other 28. The wallet mix had a capacity of 159,000 to 212,000 a second there.
These are three alternating runs of each build.

| Load | | 0.2.0 | f6cc254 |
|---|---|---|---|
| The wallet mix at 400,000 a second, for 8 s | Served a second | 205,000, 226,000, 228,000 | 227,000, 229,000, 232,000 |
| | Unknown, of about 460,000 writes | 5 to 9, 0, 0 | 0, 1, 0 |
| 65,536 `SET`s in flight, for 6 s | Served a second | 71,000, 69,000, 70,000 | 22,000, 26,000, 26,000 |
| | Errors | None | None |

Neither build decayed, so this says nothing of whether the cause is gone. The separate machines' packets cost far more than loopback's, and their likely cause, an honest member that falls behind, was never traced.

The runs do show what [running `SET` as an update](unknown-set-outlives-settle.md) costs where the replicas are short of CPU: nearly two thirds of the rate.

## Why some writes must end as unknown

A write is refused only while it is unsigned. Once it has been sent, a replica may hold it, so "not applied" could be false. If the servers then slow down until its timeout has passed, unknown is the only true answer.
A client can only begin fewer writes, by the delays that it has seen, and those say nothing of a slowdown that has yet to come. The same holds for [large values](overload-of-large-values-ends-as-unknown.md).

## Test and cost

`tests/hostile/overload.rs` checks in virtual time that a steady overload is refused. No code changed.
