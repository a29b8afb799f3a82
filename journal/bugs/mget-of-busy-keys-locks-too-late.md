# An `MGET` of busy keys locked them too late

**Found by** an independent tester, a model, before any release had it. Beside 60 transfers a second on 30 keys, 40 ms from the servers, 10 of 72 `MGET`s of those keys timed out.

**Cause.** [An earlier fix](wide-mget-stalls-hot-writers.md) read the changed keys by themselves if they were at most half. That suits a few busy keys among quiet ones.
Where all keys change now and then, another part changes in each pass. The snapshot nested at each halving, and each level made its own passes before all keys were locked after all.

**Fix.** A snapshot nests only for a sixteenth of its keys, as in 0.5.0. If more have changed, up to half, one more pass over all keys tells the two cases apart.
If other keys have changed by then, it locks all, and remembers all as busy for a second. Otherwise it locks the changed ones, and checks that the rest held still around that.

**Test.** `keys_that_all_change_now_and_then_are_locked_together_after_two_passes`. Before the fix, its second read locked 20 keys and then all 30.

| Build, side by side on an overloaded machine | `MGET`s failed | Median |
|---|---|---|
| Before the earlier fix | 1 of 20 | 1,003 ms |
| With it | 3 of 17 | 1,155 ms |
| With this one, in two runs | 0 of 25, 0 of 26 | 681, 738 ms |

**Cost.** The pass that tells reads the quiet keys too. For a second after a read has locked all its keys, its client's other reads lock the quiet ones among them too.

**Not tried.** The tester proposed to lock at once in a nested read. By reasoning, that locks a part, reads the rest and then locks all, which is one lock more.

**What it cost.** Gateways with `--no-homes` locked sooner too, each for itself. That was one of [two causes of their timeouts](wide-attempts-keep-giving-way.md).
