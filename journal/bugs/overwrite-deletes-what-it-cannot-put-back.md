# `restore --overwrite` deleted what it then could not put back

**Found by** an independent tester, a model, for the long list. The other two cases came from reading, and the full namespace from looking for the same kind.

| Case | Cause | Fix |
|---|---|---|
| A list of 30,000 elements took 95% of its quota, and had one more than the backup's. The restore deleted it, and failed twice | A swept page leaves a record for a grace, and new pages have new names | It [mends the list in place](../overwriting-in-little-room.md) |
| A namespace was full of small keys that the backup lacked. The restore deleted every changed balance, and could put none | Deleting a small key frees nothing, and a full namespace lets no record grow, a dead one included | It deletes no key that the backup has |
| A restore was killed after its deletes, and `backup --keep` pruned its point. Without `--at`, a second run took a later point, of the half-restored namespace | Only a lock kept the point | A *bookmark*, which is an empty file, keeps it and names it for the same command |
| One shard replaced its keys, and the next found its part damaged | A shard checked only the lengths of the other parts | A shard that replaces keys first reads the whole backup |

A bookmark does not hold `first_point` back. The backup may have passed the point while the restore was still checking it, so readers look below `first_point` as far as a bookmark.
It is made just before the first write. An earlier one would make a run that was interrupted while it waited decide the point of a command a week later.

**What is left.** A restore that can't write in the backup's directory has no bookmark, and says so. A record in the namespace would not need that right, but the backup can't see one in another namespace.
Dead keys take room for a grace, so a restore can still fail for room. It has then deleted nothing that it needs. So a long list that an application has deleted needs more room than it had, as `known_issue_long_lists_that_have_been_deleted_fit_the_quota_that_they_had` shows.

**Cost.** Each shard that replaces keys reads the whole backup once more, and its temporary file has all keys of the steps. An abandoned restore stops pruning until its file is deleted, which the backup says at each point.

**Another bug.** The random test of mending made `sweep_lists` fail as `Undeclared`. The sweep locked an owner for which an earlier transaction had left a spill, adopted that, and so declared its anchor twice. A sweep now adopts no spill.

**Wrong guess.** That a restore's success shows that its lists fit. Five that were written together passed the quota through the overdraft, and the mutant escaped. The test now reads the usage.
The bookmark also hid the mutant of the lock, so a second test stops a restore before it has one. That test first expected the restore to succeed afterwards, and failed in 2 of 20 runs: a command that is stopped while it connects fails that call, with nothing written. It now checks the point's files.

**Tests.** `bulk/overwrites.rs`, `a_killed_restore_keeps_its_point_and_takes_it_again` and `a_shard_of_the_same_namespace_reads_only_the_parts_that_it_needs`. Their mutants are in `backups.toml`.
