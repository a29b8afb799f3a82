# A revocation never ended on disks that the thief had filled

**Found by** an independent tester, a model. Release 0.4.0 has it too.

**How it showed.** A writer filled four equal disks, beside 100 namespaces of one key each. `revoke` then exited with 3 at every try, while 22 MiB of each reserve was unused.

**The cause.** Members fill up at different moments, so each misses a few saved writes, and its watermark can't pass them until it has fetched them. Repair had an eighth of the reserve divided by the number of namespaces, which was about one value.

**The fix** has two parts. While three quarters of the reserve are left, repair and identity writes have the overdraft of a namespace with no neighbours. Below that the equal parts hold, so no tenant can take the room for others' deletes.
And a namespace with neighbours now stops at [its share](one-tenant-stops-the-others.md), while there is still free space for repair.

Leaving repair unmetered in that quarter was rejected. Compaction refills the reserve first, so a hostile writer could take all that others' deletes had freed.

**What is left.** The members can still differ by more than the reserve holds, if their disks differ or a thief sends each its own writes. The thief's sessions end at once, but the revocation then waits for deletes or space. That is [the spent overdraft](spent-overdraft-stops-reads-and-merges.md).

**Tests.** `a_full_member_fetches_a_saved_burst_however_many_namespaces_it_has` failed before. The tester's script failed on the last build. With the fix it passed three times, on four clusters each, and its control once. The tester's case of a lone namespace with one server down passed in its one run, but it is a race, and repair has no more room there than before.

**The cost.** Many hostile namespaces together can now take three quarters of the reserve by identity writes, where they could take half.
