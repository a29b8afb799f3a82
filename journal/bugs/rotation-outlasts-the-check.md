# A rotation outlasts the check's 90 s

[An independent check](../independent-check.md#a-rotation-that-ran-out-of-time), by a model, saw it first. It is open: [a rotation gets ever less of a saturated group](#the-cause).

## What is known

That rotation had carried 83% of its keys, on a machine with four times as much work as cores. A rotation gives way to other traffic, down to about 2,000 keys a second in each group, and to fewer once a key takes over 128 ms. That explains
the time, but the run recorded no progress, so it can't prove it.

We ran `quorate-lab chaos --faults 1 --groups 2 --gateways 2 --surge 1 --gap 2000 --duration 45 --only lag,kill-client,rotate` three times, with everything on four cores. Power cuts were left out, since the machine lacked `xfs_io`. Each rotation ended.

| The sweep's window | From the last fault to the end | Longest step |
|---|---|---|
| That of carries | 50.5 s and 56.3 s | Not recorded. The sweeps took 37 s and 39 s |
| That of reads | 26.2 s | 1.6 s |

The first two runs showed that [the sweep](key-appears-after-its-rotation.md#the-sweep) had made a loaded rotation much longer. It only reads, so it now keeps as many keys in flight as a scan does, and `chaos` reports its progress too.

## A second case

It happened again in [the final check](../final-check-scripts.md#the-promises), in the stage `power-cuts`, on six overloaded cores. That run recorded its progress. The last twelve reports came at most 1.6 s apart,
and the rotation had reached 99% when the time ran out. So it was slow, and not stuck. Alone on those cores, the same stage recovered in 47 s.

## The cause

It happened in three of ten [later runs](../suites-after-the-fixes-of-0.4.1.md) of `storm` and `power-cuts`. All three were moving, at about 400 to 2,000 keys a second, and had reached 91%, 92% and 99%.
One had also made no progress until a change of the map ended, 24 s after the faults.

When others keep a queue, a rotation's window stays near its floor of 256 keys. So its share falls as they put more in flight, and 100,000 keys take over 90 s once a key takes a quarter of a second.
`known_issue_a_rotation_gets_ever_less_of_a_group_that_others_saturate` shows that on a model.

Two changes were built, and each was run twice. One group with three liars had 60,000 keys and 2,048 other operations in flight, on a busy machine.

| The window | Keys a second | Why it lost |
|---|---|---|
| Unchanged, in three runs | 4,300 to 4,800 | |
| A floor of 1,024 | About 10,800 | The others' latency was no worse here. But a group that serves 5,000 keys a second would have a queue of 200 ms, where the window's test allows 62. On one as slow as in the failed runs, others might time out |
| It may grow until a round takes a quarter longer than its shortest | 4,300 and 5,900 | The gain was within the noise, probably because rounds vary by more than a quarter |

## Cost

Nothing on the data path changed.
