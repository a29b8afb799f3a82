# An import from Redis on a slow clock lost expiring keys

**Found by** an independent tester, a model.

**How it showed.** On a machine that was ten minutes slow, `import --from` exited with 0. Every key with less than that to live was absent, and the others expired early.

**The cause.** It saw that its clock differed from the source's, took its own for right, and added each lifetime to that.

**The fix.** A page with a deadline first reads the servers' clocks, as `expire` does. That fails on such a clock, and otherwise gives the time to count from.
It also does so if the source shares the clock, as on one machine, since the source's deadlines are then wrong too. That costs one round for each thousand keys.

Files and backups carry deadlines and no lifetimes, so no clock changes those.

**The test** is `it_counts_no_lifetime_from_a_wrong_clock`.

The same tester found that a Redis at its `maxmemory` refuses `MULTI`, which gave an error of 240 kB. The import [no longer uses `MULTI`](long-list-fails-every-backup.md).
Reading without `MULTI` could pair a value with another's deadline. The project has no test of this, since Valkey does not refuse.

The tester's script passed three times after the fix, as did its control.
