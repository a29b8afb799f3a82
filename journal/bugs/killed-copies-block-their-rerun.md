# Killed or retried backups and exports left a trap

**Found by** an independent tester of backups, and one who followed the others' leads, both models, on 562c375.

| How it showed | Cause | Fix | Test, which fails on 562c375 |
|---|---|---|---|
| A backup that was killed at its first checkpoint was refused for ever as "not empty" | Its own temporary file had a random name | The holder of the directory's lock uses one fixed name, which does not count | `system_calls::a_backup_that_is_killed_at_its_first_rename_can_be_run_again` |
| An export that was killed after its rename could not be imported | It left its checkpoint where `import` keeps one | Its rerun removes that. A new name for either checkpoint would have made the job overlook one of 0.2.0 | `resuming::an_export_that_was_killed_after_its_rename_imports` |
| Failed retries kept hours-old values in a backup | Each run saved the checkpoint, with a new date | It is saved only if the job has moved | `resuming::a_retry_that_reads_nothing_does_not_renew_a_checkpoint` |
| A backup of over 61,700 parts succeeded, and could not be a base | The inventory was read under the 16 MiB limit of key files, and written under none | It has the 64 MiB limit of a backup's other files, and no file past that is written | None in CI. The tester's script, which pads a real backup to 62,000 parts, passes |

A chain now ends at about 246,000 parts, with an error from the backup that would pass the limit. None of this costs time.
