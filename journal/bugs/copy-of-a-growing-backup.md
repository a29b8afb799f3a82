# rsync's copy of a growing backup was refused, and `backup` failed on a piped credential

**Found by** two independent testers, both models.

**The copy.** With a step every 50 ms, about one copy in twenty-five had a step and lacked its part, since reading a directory is no snapshot. `check-backup` and `restore` refused it, although every earlier point was whole.
Without `--at` they now take the newest whole point, and say so. They pass over only missing files, and only steps within two minutes of the newest. So a file that was lost from an old step is still an error, and does not turn into a restore of last week. With `--at`, nothing is passed over.
The test is `a_copy_of_a_growing_backup_gives_its_newest_whole_point_and_says_so`.

**The credential.** `backup` read it once for its client and once to sign, and `restore` a second time to find the default signer. Each now reads it once. The test is `a_namespace_lives_with_all_its_secrets_in_pipes`.
