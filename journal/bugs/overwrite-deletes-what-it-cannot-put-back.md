# `restore --overwrite` deleted what it then could not put back

**Found by** an independent tester, a model, for the long list. The other two cases came from reading, and the full namespace from looking for the same kind.

| Case | Cause | Fix |
|---|---|---|
| A list of 30,000 elements took 95% of its quota, and had one more than the backup's. The restore deleted it, and failed twice | A swept page leaves a record for a grace, and new pages have new names | It [mends the list in place](../overwriting-in-little-room.md) |
| A namespace was full of small keys that the backup lacked. The restore deleted every changed balance, and could put none | Deleting a small key frees nothing, and a full namespace lets no record grow, a dead one included | It deletes no key that the backup has |
| A restore was killed after its deletes, and `backup --keep` pruned its point. Without `--at`, a second run took a later point, of the half-restored namespace | Only a lock kept the point | A *bookmark*, which is an empty file, keeps it, and stops the same command from taking another |
| One shard replaced its keys, and the next found its part damaged | A shard checked only the lengths of the other parts | A shard that replaces keys first reads the whole backup |

A bookmark does not hold `first_point` back. The backup may have passed the point while the restore was still checking it, so readers look below `first_point` as far as a bookmark.
It is made just before the first write. An earlier one would make a run that was interrupted while it waited decide the point of a command a week later.

**What is left.** A restore that can't write in the backup's directory has no bookmark, and says so. A record in the namespace would not need that right, but the backup can't see one in another namespace.
Dead keys take room for a grace, so a restore can still fail for room. It has then deleted nothing that it needs. So a long list that an application has deleted needs more room than it had, as `known_issue_long_lists_that_have_been_deleted_fit_the_quota_that_they_had` shows.

**Cost.** Each shard that replaces keys reads the whole backup once more, and its temporary file has all keys of the steps. An abandoned restore stops pruning until its file is deleted, which the backup says at each point.

**Another bug.** The random test of mending made `sweep_lists` fail as `Undeclared`. The sweep locked an owner for which an earlier transaction had left a spill, adopted that, and so declared its anchor twice. A sweep now adopts no spill.

**Wrong guess.** That a restore's success shows that its lists fit. Five that were written together passed the quota through the overdraft, and the mutant escaped. The test now reads the usage.
The bookmark also hid the mutant of the lock, so a second test stops a restore before it has one. That test first expected the restore to succeed afterwards, and failed in 2 of 20 runs: a command that is stopped while it connects fails that call, with nothing written. It now checks the point's files.

**Tests.** `bulk/overwrites.rs`, `a_killed_restore_keeps_its_point_and_does_not_choose_it_for_a_later_one` and `a_shard_of_the_same_namespace_reads_only_the_parts_that_it_needs`. Their mutants are in `backups.toml`.

## Two bugs of this fix

Another independent tester, a model, found both before the release.

**An old bookmark chose the point.** A restore was killed, and finished in two shards, so its bookmark stayed. After a later accident the same command took the first accident's point, deleted all newer keys, and exited with 0.
Nothing shows whether a command is a second run or a new restore. A limit on the bookmark's age would only guess, and so would removing it when another selection succeeds. So a bookmark no longer chooses: if the command would take another point, it refuses and names both.
The cost is that a second run beside `backup --follow` needs `--at`. The test of the killed restore now expects that refusal, and failed without it.

**A full namespace refused the trim that would have freed it.** A list had 30 edits in its middle, and a runaway tail that filled the quota. One transaction removed all gaps, which made the head longer, so each run was refused.
A refused trim now removes each gap by itself, as far as there is room, and the rest is tried again after the sweep. Deleting the list, as 0.5.0 did, would have brought back the first case above. The cost is up to 65 more transactions for such a list.
The test is `an_edited_list_that_has_filled_its_namespace_is_restored`.
