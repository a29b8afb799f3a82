# A transaction within its limit read its values twice

**Found by** an independent tester, a model, in unreleased code. With a round trip of 30 ms, an `EXEC` read 30 values of 1 MB and then 30 absent keys. Four of five timed out.

**The cause.** [An earlier fix](refused-transaction-holds-its-values.md) drops values while the sizes so far say that the keys will pass the limit. The first keys were no fair sample, and the estimate had no margin. So 28 values were read again.

**The fix.** A wave is dropped only if its own sizes predict over twice the limit. After that, the other keys are read in a scattered order, so that each wave is a fair sample. Such a wave has at most eight times the keys of the last, since a small sample can miss the large values.

On a very busy machine, one of the tester's 15 transactions timed out, and one of ten did with the code from before the earlier fix. Both took from 0.8 s.

**Options that lost,** on paper. A margin alone fails again with more absent keys. Scattering alone leaves a transaction near its limit to chance.

**The test** is `keys_that_fit_are_seldom_read_twice_though_the_large_ones_come_first`, which failed before the fix.

**The cost.** Keys that hold 32 to 64 MiB keep 32 MiB before they are refused, as keys that just fit do. One that fits may still read a wave or two again.
