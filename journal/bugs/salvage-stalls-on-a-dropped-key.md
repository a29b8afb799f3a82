# A salvage stalled on a dropped key

**Found by** an independent tester, a model, before [dropping](../dropping-dead-keys.md) was turned on.

**How it showed.** Of four members one was intact, one had a copy from before a key was deleted and dropped, and two were empty. After `salvage`, the whole namespace refused every call. The only way out was a restore, which brought the key back.

**Cause.** "Absent" outranks an old value only by the watermarks of f+1 members that hold it, and one was left. That member's horizon kept the old value from being current too.

**Fix.** A salvage ignores horizons, so the old value is current and the key comes back. The first fix took the intact member's word for the drop, and [lost data](salvage-erases-the-last-copy.md) when that member lied.

**Test.** `a_salvage_keeps_a_last_copy_that_one_member_calls_dropped`, with the mutant `salvage-heeds-a-horizon`. It costs nothing outside a salvage.
