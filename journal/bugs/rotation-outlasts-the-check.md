# A rotation once outlasted the check's 90 s

[An independent check](../independent-check.md#a-rotation-that-ran-out-of-time), by a model, saw it once. We could not make it happen at will, and found no sign that it was stuck.

## What is known

That rotation had carried 83% of its keys, on a machine with four times as much work as cores. A rotation gives way to other traffic, down to about 2,000 keys a second in each group, and to fewer once a key takes over 128 ms. That explains
the time, but the run recorded no progress, so it can't prove it.

We ran `quorate-lab chaos --faults 1 --groups 2 --gateways 2 --surge 1 --gap 2000 --duration 45 --only lag,kill-client,rotate` three times, with everything on four cores. Power cuts were left out, since the machine lacked `xfs_io`. Each rotation ended.

| The sweep's window | From the last fault to the end | Longest step |
|---|---|---|
| That of carries | 50.5 s and 56.3 s | Not recorded. The sweeps took 37 s and 39 s |
| That of reads | 26.2 s | 1.6 s |

The first two runs showed that [the sweep](key-appears-after-its-rotation.md#the-sweep) had made a loaded rotation much longer. It only reads, so it now keeps as many keys in flight as a scan does, and `chaos` reports its progress too.

No test shows the original failure, since nobody knows a way to cause it.

## A second case

It happened again in [the final check](../final-check-scripts.md#the-promises), in the stage `power-cuts`, on six overloaded cores. That run recorded its progress. The last twelve reports came at most 1.6 s apart,
and the rotation had reached 99% when the time ran out. So it was slow, and not stuck. Alone on those cores, the same stage recovered in 47 s.

## Cost

Nothing on the data path changed.
