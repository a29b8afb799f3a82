# The checker forgot what was open in a key that a second restore spared

**Found by** the simulator, as `AtMostOnce` in `--eras` seeds 10311753 and 569 of earlier builds. Neither replays today.

**The cause.** Two updates share a write, and only one copy has it when their group is restored. It may then take effect once more, and the first update's value with it. No write ends with that value, so the history has no entry for it, and the checker keeps it in a set of open values.
The restore of *another* group kept the key's history, but reset that set to the decided values. A get then rightly decided the write, and the check refused it.

**Why the product is right.** A second restore changes no disk of the first group, so that key's write is as open after it as before. The schedule below gives the same message with no liar and no fault but the two restores.

**The fix.** Each open value has its key, and a restore keeps those of the keys that it spares. So such a key is allowed just what it would be without that restore. The restored keys still start from the decided values, which `put-outlives-two-restores` needs.

**The test** is `a_merged_write_that_a_restore_left_open_may_take_effect_after_another_groups_restore`, which failed as `AtMostOnce` before.
