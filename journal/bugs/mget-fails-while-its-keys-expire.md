# `MGET`, `EXISTS` and `EVAL` failed while their keys expired

**Found by** an independent tester, a model. 0.5.0 has it. With 100 keys of which ten expired each second, 40 ms from the servers, five in six `MGET`s timed out, and every `EVAL`.

**Cause.** A writer's pass waits while it deletes what has expired, and more expires meanwhile. So every pass differed from the last, and the snapshot locked its keys only after three or more.
Waves already gave up when that was foreseeable, but no other snapshot did.

**Fix.** A writer's snapshot locks its keys as soon as two of the values would expire during another pass. That holds in both kinds of snapshot, those with first gets and those without.
Keys that hold over 4 MiB still get their passes first, since a lock writes each value again.

**Test.** `a_writers_snapshot_locks_keys_that_keep_expiring_after_one_pass`. Its two reads took 2,080 and 1,240 ms of virtual time, and now take 600 each.

**Cost.** Two keys that are about to expire have all keys of the read locked, where a few more passes might have done.

**What is left.** The tester's `MGET`s still take 1 to 1.4 s on an overloaded machine, against a timeout of 1.5 s. The first gets tell no deadlines, so one pass follows them before the lock.
One of eleven calls of a script that writes timed out there, its very first. A reader's credential can't lock, so nothing changes for it.
