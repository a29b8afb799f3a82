# A restore put keys that had expired, over live ones and into a quota

**Found by** an independent tester, a model, in plain use of 0.5.0.

**How it showed.** `restore --merge` deleted 50 of 50 live keys whose names had expired before its point, and exited with 0. A point of 1,000 keys counted 13,000, filled its quota, and stopped `--overwrite` halfway.

**Cause.** An expiry is no write, so a step's record counts until the ranges are copied again. The restore wrote each such record.

**Fix.** A restore leaves out each key whose deadline has passed by the servers' clocks when it meets its first deadline (`bulk/cutoff.rs`). The filter is in the reader, so backups of every release get it. The checkpoint keeps that time, since the keys' numbers depend on it. A checkpoint of 0.5.0 is ignored, and its restore begins again.

| Cutoff | Verdict |
|---|---|
| The point's time, as the tester proposed | 0.5.0 could [date a point 30 days ahead](clock-jump-misdates-points.md), and this would then drop live keys. It also leaves the loss for a key that expires between the point and the merge |
| **The servers' time** | Chosen. A key that is left out would have read as absent anyway |

**The same kind.** `import --overwrite` of an old export deleted live keys in the same way, and a plain import stored dead records. An export's expired lines are now left out. Those of other files are still put: such a line may be the last of several for its key, or come from `changes`, and must then outrank the older value.
`check-backup` counted expired keys. I also read `export`, `list`, `changes`, `expire` and `import --from`, which take their keys from reads that judge deadlines.

**Cost.** A restore or an export's import that meets a near deadline now fails if the machine's clock is over two seconds off. A backup's steps still hold the expired records until its ranges are copied again.

**Tests.** `bulk/expired.rs`, with the mutants `restore-puts-expired-keys` and `import-puts-lapsed-keys`.

**A bug of this fix.** Another tester, a model, found that a clock which was ten seconds off stopped both commands at a deadline a day away. The refusal says how far the clocks differ, so the servers' time lies within that much of the machine's. Only a deadline in that span now stops the command before it writes.
I had guessed that this was all. But every read of a key with a deadline needs a right clock, so a restore's last check can still fail, as for a long list, and as it did in 0.5.0. It then says that the keys are restored but not checked.
Taking such a key for alive would let a merge delete a live one again. The test is `a_wrong_clock_stops_a_restore_or_an_import_only_at_a_deadline_that_it_leaves_in_doubt`.
