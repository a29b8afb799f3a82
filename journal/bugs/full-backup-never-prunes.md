# A backup whose disk had filled never pruned again

**Found by** an independent tester, a model, with a burst of writes and a disk of 64 MiB. Each new run failed, long after all points had passed `--keep`.

**Cause.** A backup pruned only after it had written a step with its changes.

**Fix.** At its start it writes an empty step that names the new first point, and prunes. If even that step finds no room, it prunes first. A reserve file would keep the order, but another program can take its room.
The empty step repeats the last one's `patched`, or it would hide a gap.

**Test.** `a_backup_that_has_no_room_for_its_changes_still_prunes` limits the size of files. A disk with no room even for the step was tried only with the tester's script, which needs a mount.

**What is left.** Another tester, a model, filled a disk of 32 MB with a backup of 10 MB before its second full copy had ended. All points then need the first copy, so nothing can be pruned. Disks of 45 MB and more recovered.
Making room would delete the only whole copy before another exists. It was found too late to try a design that replaces one range at a time. The manual now says how much room to give, and [a script](../../tests/known-issues/a_shorter_keep_frees_nothing_on_a_disk_with_one_full_copy.py) shows it.
