# A backup whose directory was renamed destroyed the next one

**Found by** an independent tester of backups, a model, on 562c375.

## How it showed

A nightly script ran `mv current previous; quorate backup current` while the last job was still going. Both jobs exited with 0, and neither directory restored.

## Cause

The job locked the directory's inode, and wrote by path. After the rename, the path led to the other job's finished backup.

## Fix

`bulk/folder.rs` holds the directory open, and every read, write, link and removal is relative to it. That covers the checkpoint, the base of an incremental backup, and `restore`, whose directory can be renamed too.
Before it writes its manifest, a backup also checks that each of its files is still there, which covers `rm current/*`.

Checking the path's inode before each write was rejected, since it leaves a window. Writing through `/proc/self/fd` would have put that path in every error.

The first version still sorted ids in temporary files by path, so an independent tester of the fix, a model, saw a renamed backup of over 900,000 keys fail. Those files have no names to report, and now go through `/proc/self/fd`.

An export has the same exposure only for its checkpoint. That holds a keyed hash of the partial file, so a foreign one makes the job start anew.

## Test

`reruns::a_backup_whose_directory_is_renamed_finishes_there` holds the first job with the replicas paused, so it has no race. It fails on 562c375.

## Cost

None was measurable. A million keys took 4.13, 3.49 and 3.93 s before, and 3.30, 3.59 and 3.62 s after (`bench/bulk`, alternately).
