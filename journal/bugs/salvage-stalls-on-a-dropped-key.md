# A salvage stalled on a dropped key

**Found by** an independent tester, a model, before [dropping](../dropping-dead-keys.md) was turned on.

**How it showed.** Of four members one was intact, one had a copy from before a key was deleted and dropped, and two were empty. After `salvage`, the whole namespace refused every call. The only way out was a restore, which brought the key back.

**Cause.** "Absent" outranks an old value only by the watermarks of f+1 members that hold it, and one was left. That member's horizon kept the old value from being current too.

**Fix.** Every member once claimed a ripe ballot, so one whose watermark is below it has an old disk. A salvage counts it as lost, and takes the intact members' word for everything below that ballot.
A lone survivor that lies gains nothing, since a salvage already takes whatever it shows as final.

**Test.** `a_salvage_takes_the_only_survivors_word_that_a_key_was_dropped`, with the mutant `salvage-heeds-an-old-disk`. It costs nothing outside a salvage.
