# A replica whose segments were deleted went on confirming writes

**Found by** an independent tester, a model, in 0.4.0.

**How it showed.** A clean-up job deleted `*.log` under four running servers. Fifteen seconds later a put was saved and `status` said healthy. After a restart all four were lost, and so was the put.

**Cause.** An open file takes writes and syncs after its name is gone. Each commit checked for that, but only on the format file, which the pattern did not match.

**Fix.** After its sync and before anyone hears of it, a commit checks that the newest segment's name still leads to the open file. A thread does the same for every segment, the bitmap and the format file about once a second, so an idle replica exits too.

| Option | Why, or why not |
|---|---|
| Count the open file's links, as the report proposed | It misses a file that was moved away, and one that also has a `.unread` name |
| Check the older segments in the scrub | The scrub can be turned off, and a round of a large store takes days |
| Count it as damage, and merge without exiting | Reopening goes by path, so a deleted directory would be made again behind the operator's back. The manual promises an exit |
| Write the open files back | It would undo a deletion that was meant |
| **Compare the name's inode with the open file's** | Chosen. It also sees a file that was replaced by its own copy |

**Elsewhere.** The marker in `runtime_dir` can be deleted in the same way, but a missing marker only makes the next start merge. The reserve and the spare hold no data.

**Tests.** `no_commit_is_confirmed_in_a_segment_that_was_deleted_moved_or_replaced_by_a_copy` and `an_idle_store_notices_that_any_of_its_files_is_gone` fail with their checks taken out, as the mutants in `store-files.toml` do.

**Cost.** Three more system calls for each commit, beside its sync. An older file can be gone for a second, plus a millisecond for each segment, before the replica exits. It is a lost disk from then on, as any other.
